#!/usr/bin/env python3
"""`hawser desk release --host north` is given while the link to north's API is out for 2.8 s. An operator on north
assigns the desk 2.3 s later.
The old command must not undo that. In the control the old command is a `watch`, which is dated. It uses
desks/rig.py, unchanged."""

import subprocess
import threading

from rig import Terminal, crane, desk, hawser, main, need, now, sleep, wait


def play(control):
    t, done = Terminal().start(), []
    t.must(t.assign("north-1", desk(1), crane(1)))
    subprocess.run(
        [
            "nft",
            "table inet t { chain c { type filter hook input priority 0; ip daddr 127.0.4.1 tcp dport 9743 drop; }; }",
        ],
        check=True,
    )
    given, words = now(), ["watch", desk(1), crane(1)] if control else ["release", desk(1)]
    threading.Thread(target=lambda: done.append(hawser("desk", *words, "--host", "127.0.4.1:9743"))).start()
    sleep(2.3)
    need(hawser("desk", "control", desk(1), crane(2)).returncode == 0, "the later assignment has failed")
    sleep(max(0, given + 2.8 - now()))
    subprocess.run(["nft", "flush ruleset"], check=True)
    need(wait(lambda: done, 20), "the command has not ended")
    print(f"after {now() - given:.1f} s:", (done[0].stdout + done[0].stderr).strip())
    state = t.must(t.ask("north-1", "GET", f"/v1/desks/{desk(1)}"))
    return [f"the old command has undone the later assignment: {state}"] * (state["crane"] != crane(2))


main(play)

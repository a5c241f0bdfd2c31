#!/usr/bin/env python3
"""`hawser take --all --host north` is given for 17 cranes while the link to north's API is out for 2.8 s. South
takes one of them 2.2 s later, and that is confirmed.
North's older command must leave it there. In the control the same wait is at north's paused process. It uses
desks/rig.py, unchanged."""

import subprocess
import threading

from rig import Terminal, crane, hawser, main, need, now, sleep, wait


def play(control):
    t, done = Terminal(cranes=17, desks=1, watchers=0).start(), []
    if control:
        t.signal("north-1", "STOP")
    else:
        subprocess.run(
            [
                "nft",
                "table inet t { chain c { type filter hook input priority 0; ip daddr 127.0.4.1 tcp dport 9743 drop; }; }",
            ],
            check=True,
        )
    given = now()
    threading.Thread(target=lambda: done.append(hawser("take", "--all", "--host", "127.0.4.1:9743"))).start()
    sleep(2.2)
    t.must(t.ask("south-1", "POST", f"/v1/cranes/{crane(5)}/take", {}))
    print(f"south's take is confirmed after {now() - given:.1f} s")
    sleep(max(0, given + 2.8 - now()))
    t.signal("north-1", "CONT")
    subprocess.run(["nft", "flush ruleset"], check=True)
    need(wait(lambda: done, 20), "the take has not ended")
    print(
        f"north's ends after {now() - given:.1f} s with status {done[0].returncode}:",
        [it for it in (done[0].stdout + done[0].stderr).splitlines() if crane(5) in it],
    )
    sleep(1)
    state = t.must(t.ask("south-1", "GET", f"/v1/cranes/{crane(5)}"))
    return [f"the older take has displaced south's: {state}"] * (state["state"] == "taken")


main(play)

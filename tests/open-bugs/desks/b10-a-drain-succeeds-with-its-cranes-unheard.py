#!/usr/bin/env python3
"""`hawser drain` runs while the host's link to its cranes is out for a moment. If it says that the host can be stopped,
and that is done, the cranes must be at their standby. The control has no outage."""

from rig import Terminal, hawser, main, need, sleep, wait


def play(control):
    t = Terminal().start()
    sleep(1)
    t.wires["fibre"].is_cut = not control
    sleep(1)
    done = hawser("drain", "--host", "127.0.4.1:9743", "--wait", "5s")
    print(done.returncode, done.stdout + done.stderr, end="")
    need(done.returncode == 0 or not control, "the drain has failed")
    if done.returncode:
        return []
    t.signal("north-1", "TERM")
    t.wires["fibre"].is_cut = False
    cranes = lambda: t.must(t.ask("south-1", "GET", "/v1/cranes"))["cranes"]  # noqa: E731
    wait(lambda: all(it["state"] == "own" for it in cranes()), 5)
    return [
        f"{it['name']} still belongs to {it['controller']}, which is stopped" for it in cranes() if it["state"] != "own"
    ]


main(play)

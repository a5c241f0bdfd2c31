#!/usr/bin/env python3
"""An assignment "fails if a command that was given over 100 ms later has assigned its desk" (desks.md).

North's machine is frozen for 2.3 s, so its kernel answers no SYN. Meanwhile a client releases desk 1.
North wakes, and confirms a new assignment to crane 2. The first client's SYN then comes again. Neither has a date.
With --assign the old command is an assignment. With --control only north's process is paused. It uses desks/rig.py.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from subprocess import run

from rig import Terminal, crane, desk, main, now, sleep

RULES = "table inet t { chain c { type filter hook input priority 0; ip daddr 127.0.4.1 tcp dport 9743 drop; }; }"


def play(control):
    t = Terminal().start()
    t.flow(desk(1), "commands")
    if not control:
        run(["nft", RULES], check=True)
    t.signal("north-1", "STOP")
    sleep(2.1)
    if "--assign" not in sys.argv:
        old = ThreadPoolExecutor().submit(t.ask, "north-1", "DELETE", f"/v1/desks/{desk(1)}")
    else:
        old = ThreadPoolExecutor().submit(t.assign, "north-1", desk(1), crane(1))
    given = now()
    sleep(0.2)
    t.signal("north-1", "CONT")
    run(["nft", "flush ruleset"], check=True)
    sleep(max(0, given + 0.7 - now()))
    t.must(t.assign("north-1", desk(1), crane(2)))
    print(f"crane 2 is confirmed {now() - given:.2f} s after the old command, which gets", old.result())
    sleep(1)
    got = [len(t.got(crane(it), "commands", now() - 0.5)) for it in (1, 2)]
    return [f"cranes 1 and 2 get {got} of the desk's commands"] * bool(got[0] or not got[1])


main(play)

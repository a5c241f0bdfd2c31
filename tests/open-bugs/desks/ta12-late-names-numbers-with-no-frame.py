#!/usr/bin/env python3
"""TA12. "`late` refers back to numbers that have had their frame" (gateways.md), which "were delivered" (log.md).

A crane gets an unordered stream over a lossy path, and its desk is assigned anew 20 times. With --control the stream is ordered.
It uses desks/rig.py.
"""

from rig import Terminal, crane, desk, main, need, sleep


def play(control):
    t = Terminal(cranes=1, desks=1, watchers=0)
    t.inventory["stream"][1] |= dict(priority=None, delivery="ordered" if control else "unordered")
    t.start().flow(desk(1), "commands", 500)
    t.wires["fibre"].loss = 0.2
    for _ in range(20):
        t.assign("north-1", desk(1), crane(1))
        sleep(0.3)
    seen, early = set(), 0
    for it in need(t.got(crane(1), "commands", kind=None), "nothing has come"):
        count = dict(message=1, lost=it.value, late=it.value).get(it.kind, 0)
        numbers = {(it.epoch, it.number + n) for n in range(count)}
        early += len(numbers - seen) * (it.kind == "late")
        seen |= numbers
    return [f"{early} numbers were named `late` before they had any frame"] * bool(early)


main(play)

#!/usr/bin/env python3
"""A desk is 40 ms away, and nothing fails. The same release is given every 60 ms without waiting. All that are given in the first 2 s
fail, as `unconfirmed` or `not_connected`. --assign does that with an assignment. --host drives through the host. --control gives one every 300 ms."""

import collections
import sys

from rig import A, Later, Port, desk, main, now, sleep


def play(control):
    port = Port(
        hosts={A: [1]},
        desks=[1],
        takeover=None,
        tunnel="",
        direct=[] if "--host" in sys.argv else [1],
        rate=30,
        deadline="400ms",
    ).up()
    port.shape(port.ways(desk(1)), delay=0.04)
    sleep(1.5)
    port.seat(A, 1, 1)
    calls, end = [], now() + 2.7
    while now() < end:
        calls.append(Later(port.assign, A, 1, 1) if "--assign" in sys.argv else Later(port.unassign, A, 1))
        sleep(0.3 if control else 0.06)
    errors = collections.Counter(it.get().error for it in calls)
    print(dict(errors), "drives:", port.drives(1, 1))
    failed = len(calls) - errors[None]
    return failed and f"{failed} of {len(calls)} failed, while the desk and the crane answered"


main(play)

#!/usr/bin/env python3
"""A desk drives crane 1, and is 40 ms from B. At A it is assigned crane 3, whose link has just failed. A bare
release at B comes 30 ms later. It fails after 2 s as not_connected, and the desk drives all that time. With
--dated there is no delay: the release is listed 0.3 s after the assignment, which arrives first. --control gives
the release at A."""

import sys

from rig import FIELD, A, B, Later, Port, crane, desk, main, sleep


def play(control):
    port, wrong, dated = (
        Port({A: [1, 3], B: [2]}, {}, direct=[1], takeover=None, tunnel="", rate=20).up(),
        [],
        "--dated" in sys.argv,
    )
    at = A if control else B
    for d in port.desks:
        port.shape(port.ways(B, desk(d)), delay=0 if dated else 0.04)
    sleep(1)
    for d in 1, 2, 1, 2:
        port.seat(A, d, 1), sleep(0.5)
        old = port.date(A)
        sleep(0.3 * dated)
        date = {"listed_at": port.date(at)} if dated else {}
        sleep(0.05)
        port.cut(port.ways(crane(3), FIELD))
        first = Later(port.assign, A, d, 3, listed_at=old)
        sleep(0.1 if dated else 0.03)
        release = Later(port.unassign, at, d, **date)
        sleep(0.5)
        connected = port.listing(at, d)["connected"]
        it = release.get()
        sleep(0.5), port.heal(port.ways(crane(3), FIELD)), sleep(1.5)
        last = port.commands_of(d, 1)[-1].at - it.began
        print(
            f"desk {d}: the assignment {first.get().error}; the release {it.error or 200} after {it.ended - it.began:.2f} s (listed as connected: {connected}); last command after {last:.2f} s"
        )
        wrong += [d] * (last > 1)
    return wrong and f"desks {wrong} drove for 2 s after a release at a host that hears them"


main(play, 70)

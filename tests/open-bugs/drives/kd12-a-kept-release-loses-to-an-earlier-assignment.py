#!/usr/bin/env python3
"""A desk is 40 ms from B, and their link is down. It is assigned at A, and after the 200 released at B:
not_connected, so kept. When the link heals the release is dropped, and the desk drives on. With --dated there is
no delay: an assignment that was listed 0.3 s before the release arrives after it. --control waits 0.3 s before
the release, and holds no assignment up."""

import sys

from rig import A, B, Port, desk, main, sleep, until


def play(control):
    port, wrong = Port(direct=[1], takeover="3s", tunnel="", rate=20).up(), []
    for d in port.desks:
        port.shape(port.ways(B, desk(d)), delay=0 if "--dated" in sys.argv else 0.04)
    sleep(1)
    for d in 1, 2, 1, 2:
        port.cut(port.ways(B, desk(d))), sleep(0.7)
        if "--dated" in sys.argv and not control:
            old = port.date(A)
            sleep(0.3)
            it = port.unassign(B, d, listed_at=port.date(B))
            assert port.assign(A, d, 1, listed_at=old).status == 200
        else:
            assert port.assign(A, d, 1).status == 200
            sleep(0.3 * control)
            it = port.unassign(B, d)
        port.heal(port.ways(B, desk(d))), until(lambda: port.listing(B, d)["connected"], 3, "healed"), sleep(1)
        drives = port.drives(d, 1)
        print(f"desk {d}: the release {it.error or 200}; drives after the healing: {drives}")
        wrong += [d] * drives
        port.unassign(A, d)
    return wrong and f"a kept release lost against an assignment with an earlier date: {wrong}"


main(play, 60)

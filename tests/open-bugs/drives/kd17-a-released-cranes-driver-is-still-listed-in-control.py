#!/usr/bin/env python3
"""A dies. B, which does not reach the driver just then, takes the crane and releases it. Both are confirmed. 10 s
after the healing the desk is still listed in control. --through has the desk drive through its host. --control
has no cut."""

import sys

from rig import A, B, Port, desk, main, sleep


def play(control):
    port = Port(
        {A: [1]}, {B: [1]}, desks=[1], direct=[] if "--through" in sys.argv else [1], takeover="30s", tunnel="", rate=20
    ).up()
    port.seat(A, 1, 1), sleep(0.5)
    port.stop(A), control or port.cut(port.ways(B, desk(1)))
    assert port.take(B, 1).status == 200
    sleep(0.1)
    assert port.release(B, 1).status == 200
    control or port.heal(port.ways(B, desk(1)))
    sleep(10)
    it = port.listing(B, 1)
    print(it, port.changes(desk(1)), port.changes(B), "drives:", port.drives(1, 1))
    return it["mode"] == "control" and "after a confirmed take and release, the desk is listed in control"


main(play, 70)

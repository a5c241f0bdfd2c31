#!/usr/bin/env python3
"""A direct driver's packets to the relay are 300 ms late for 10 s, so the crane sends to its host, and the driver is black.
The view does not say black, no desk_gets_nothing, and the host stores no gap. --control loses those packets instead."""

import sys

from monitored import Watched

from rig import FIELD, A, crane, desk, main, now, sleep

D, K = desk(1), crane(1)
DIRECT = [1, 2] if "--direct" in sys.argv else []


def play(control):
    p = Watched({A: [1]}, desks=[1], direct=[1]).up()
    p.seat(A, 1, 1), sleep(3)
    t, way = now(), [(D, FIELD)]
    p.cut(way) if control else p.shape(way, delay=0.3)
    sleep(8)
    view, troubles = p.view(), p.troubles(A)
    sleep(2)
    p.heal(way) if control else p.shape(way, delay=0)
    sleep(5)
    true, told = p.gaps(D, t), p.incidents(A, t, 1000)
    print("video", true, view, troubles, "host", told, "desk", p.incidents(D, t), p.log(D, "black", "black_ended"))
    print(p.hawser("explain", "1", "--fleet", "fleet").stdout)
    is_black = any(it[1] > 9 for it in true)
    return (
        is_black
        and (view[1] != "black" or not told)
        and f"no picture for {true}; PICTURE is {view[1]}, the host stores {told}"
    )


main(play, 90)

#!/usr/bin/env python3
"""The desk's player closes its port for 0.2 s, five times, 2 s apart. The account makes one gap of 10 s of that.
--direct drives directly. --control leaves the player alone."""

import sys

from monitored import Watched

from rig import A, crane, desk, main, now, sleep

D, K = desk(1), crane(1)
DIRECT = [1, 2] if "--direct" in sys.argv else []


def play(control):
    p = Watched({A: [1]}, desks=[1], direct=DIRECT).up()
    p.seat(A, 1, 1), sleep(3)
    before, t = p.seconds(A), now()
    for _ in range(5):
        control or p.away.add(D)
        sleep(0.2), p.away.clear(), sleep(1.8)
    sleep(4)
    true, rated = p.gaps(D, t, 0.1), p.rated(A, before)
    told = p.incidents(D, t) + p.incidents(A, t)
    print("the player's gaps", true, "incidents", told, "seconds", rated)
    longest = max([it[1] for it in true], default=0)
    return any(it[2] / 1000 > longest + 1 for it in told) and f"the longest gap was {longest} s, but: {told}, {rated}"


main(play, 90)

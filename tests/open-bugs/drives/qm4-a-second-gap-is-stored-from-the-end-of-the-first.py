#!/usr/bin/env python3
"""Through the host. The crane is cut off for 4 s, and the host also stores a gap of 2.5 s that begins when all flows again.
--control has no cut."""

import sys

from monitored import Watched

from rig import A, crane, desk, main, now, sleep

D, K = desk(1), crane(1)
DIRECT = [1, 2] if "--direct" in sys.argv else []


def play(control):
    p = Watched({A: [1]}, desks=[1], direct=DIRECT).up()
    p.seat(A, 1, 1), sleep(3)
    t = now()
    who, length = K, 4
    sleep(length) if control else p.outage(p.ways(who), length)
    sleep(6)
    told = [(n, *it) for n in (A, D, K) for it in p.incidents(n, t)]
    print("video", p.gaps(D, t), "commands", p.gaps(K, t), "incidents", told)
    print(p.hawser("explain", "1", "--fleet", "fleet").stdout)
    end = max([a + b for n in (D, K) for a, b in p.gaps(n, t)], default=0)
    false = [it for it in told if it[2] + it[3] / 1000 > end + 1.5]
    return false and f"all flowed from {end:.1f} s on, but (machine, peer, start, gap_ms, lasted_ms, cause): {false}"


main(play, 90)

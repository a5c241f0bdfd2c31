#!/usr/bin/env python3
"""A direct drive with a deadline of 2 s. The crane is cut off for 5 s. The host stores that, and a second gap
of 4.9 s that begins when all flows again. --control has a deadline of 200 ms."""

from monitored import Watched

from rig import A, crane, desk, main, now, sleep

D, K = desk(1), crane(1)


def play(control):
    p = Watched({A: [1]}, desks=[1], direct=[1], deadline="200ms" if control else "2s", rate=25).up()
    p.seat(A, 1, 1), sleep(3)
    t = now()
    p.outage(p.ways(K), 5), sleep(9)
    told = p.incidents(A, t)
    print("video", p.gaps(D, t), "commands", p.gaps(K, t), "incidents", told, p.log(A, "incident")[-1])
    end = max(a + b for n in (D, K) for a, b in p.gaps(n, t))
    false = [it for it in told if it[1] + it[2] / 1000 > end + 1.5]
    return false and f"all flowed from {end:.1f} s on, but (peer, start, gap_ms, lasted_ms, cause): {false}"


main(play, 90)

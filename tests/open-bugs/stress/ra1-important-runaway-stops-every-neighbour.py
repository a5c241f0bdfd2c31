#!/usr/bin/env python3
"""One crane with `importance = 1` sends more than the centre's thread can take. Some video must stay whole (P32),
since "it alone loses streams".
With --control it sends the same with `importance = 0`."""

from uneven import uneven

from rig import CONTROL, main


def play():
    seen = uneven(importance=0 if CONTROL else 1, rate=60_000, size=1000)
    return seen["faults"] or min(seen["video"]) > 0.1


main(play)

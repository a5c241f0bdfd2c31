#!/usr/bin/env python3
"""No `importance`. Crane 3's video is too much for the centre's thread, and is paused. "It alone loses streams", so
the light
streams of low priority of cranes 4 to 6 must run at least while it is paused. With --control it sends a twentieth as
much."""

from uneven import uneven

from rig import CONTROL, main


def play():
    seen = uneven(logs=True, rate=3_000 if CONTROL else 60_000, size=1000)
    return seen["faults"] or min(seen["logs"]) > 0.1


main(play)

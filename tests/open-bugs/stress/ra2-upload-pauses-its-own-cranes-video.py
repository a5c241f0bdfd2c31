#!/usr/bin/env python3
"""Crane 3 has an upload of low priority that is too much for the centre's thread. Its video must not be paused for
it (P11, P32, P112).
With --control the same upload belongs to a seventh crane."""

from uneven import uneven

from rig import CONTROL, main


def play():
    seen = uneven(upload=7 if CONTROL else 3)
    return seen["faults"] or seen["video"][2] > 0.1


main(play)

#!/usr/bin/env python3
"""`take --waiting` "takes each crane in reach that waits for a take", or names those that are not heard (handover.md).

An idle crane gets a new container, and the command is given as soon as it is ready.
With --control it is given after 4 s. It uses control/rig.py.
"""

from rig import CONTROL, Site, main, sleep


def play():
    site, broken = Site().start_all(), []
    for turn in range(4):
        site.is_sending = False
        sleep(4 + turn * 0.25)
        site.boot("crane-1")
        sleep(4 if CONTROL else 0)
        take = site.run("north", "take", "--waiting")
        site.is_sending = True
        sleep(2)
        if take.ok and not site.obeys():
            broken.append(f"turn {turn + 1} of 4: the crane still waits after {take}")
        site.first_take("north")
    return broken


main(play)

#!/usr/bin/env python3
"""The centre has been upgraded, and the crane still runs 0.3 ($HAWSER_0_3). It boots, and a take is given when it is ready.

Nobody else gives any command, so the take must succeed. With --control the crane runs $HAWSER too.
With --waiting the command is `take --waiting`.
"""

import os
import shutil
import sys

from rig import CONTROL, HAWSER, Site, main, need, sleep

PROGRAM = HAWSER if CONTROL else os.path.abspath(os.environ.get("HAWSER_0_3", ""))


def play():
    need(os.path.isfile(PROGRAM), "set $HAWSER_0_3")
    site, broken = Site(), []
    site.start("crane-1", program=PROGRAM)
    site.start("north")
    site.first_take("north")
    for turn in range(8):
        site.kill("crane-1")
        shutil.rmtree("/run/shm-crane-1")
        sleep(2 + turn * 0.03)
        site.start("crane-1", program=PROGRAM)
        take = site.run("north", "take", "--waiting" if "--waiting" in sys.argv else "crane-1")
        if not take.ok:
            broken.append(f"boot {turn + 1} of 8: {take}")
        site.first_take("north")
    return broken


main(play)

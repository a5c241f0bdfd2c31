#!/usr/bin/env python3
"""QO19. A crane with no list that was released on one side, and taken on the other, is released again when it returns.

It is released under 0.3.0, moved, taken, and moved back. With --forwards the sides are swapped. The control has no release.
"""

import sys
import time

from rig import SMALL, main, need, wait_for


def play(port, control):
    port.open(SMALL)
    port.quiet = True
    port.steps_1_to_3()
    away, home = "divide 2 && move old new crane-0002 north-1", "divide 99 && move new old crane-0002 north-1"
    if "--forwards" in sys.argv:
        port.must(away), time.sleep(1.5)
        away, home = home, away
    control or port.must("ssh north-1 hawser release crane-0002")
    port.must(away), time.sleep(1.5)
    need(wait_for(lambda: port.shell("ssh north-1 hawser take crane-0002").code == 0), "no take")
    time.sleep(0.5)
    need("crane-0002/jobs" in port.flow(), "the take has not acted")
    port.must(home), time.sleep(3)
    return "crane-0002/jobs" not in port.flow() and "the confirmed take is undone, and the crane obeys nobody"


main(play)

#!/usr/bin/env python3
"""TC10. A console that goes back to c538f867, and is upgraded again, repeats a release that a take has ended.

$HAWSER_0_3 is the program of c538f867. With --listed the crane lists its consoles. With --unheard the console had not
heard it since its start. With --control the console restarts, but does not go back.
"""

import os
import signal
import sys

from rig import CONTROL, Site, main, need, sleep, until


def play():
    need(os.environ.get("HAWSER_0_3"), "set $HAWSER_0_3")
    site = (Site() if "--listed" in sys.argv else Site(consoles=["north"], listed=False)).start_all()

    def restart(program=None):
        site.kill("north", signal.SIGTERM)
        site.start("north", program=program)

    site.link("north", False)
    if "--unheard" in sys.argv:
        restart()
    need(not site.run("north", "release", "crane-1").ok, "the release got through")
    restart(None if CONTROL else os.environ["HAWSER_0_3"])
    site.link("north", True)
    sleep(2)
    take = site.run("north", "take", "crane-1")
    sleep(1)
    need(take.ok and site.obeys() == {"north"}, f"the take failed: {take}")
    restart()
    sleep(2)
    return [] if until(site.obeys, 3) else ["the upgrade released a crane that had been taken"]


main(play)

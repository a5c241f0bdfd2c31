#!/usr/bin/env python3
"""A take that is held up "fails if the crane has obeyed any take or release since it was given".

South is paused with a take. East then takes the crane, the crane boots (or gets a new container), and south wakes.
With --control the crane's process only restarts.
"""

import signal

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site(consoles=["north", "south", "east"]).start_all()
    site.send_signal("south", signal.SIGSTOP)
    held = site.give("south", "take", "crane-1")
    sleep(0.3)
    need(site.run("east", "take", "crane-1").ok, "east's take failed")
    if CONTROL:
        site.kill("crane-1")
        site.start("crane-1")
    else:
        site.boot("crane-1")
    site.send_signal("south", signal.SIGCONT)
    print("the earlier take:", held.wait())
    sleep(1)
    return ["the crane obeys the earlier take"] * ("south" in site.obeys())


main(play)

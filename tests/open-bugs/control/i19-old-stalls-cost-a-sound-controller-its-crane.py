#!/usr/bin/env python3
"""Stalls that ended half a minute ago move the crane from a sound controller, a moment after its take was confirmed.

North limps for 15 s while its standby is down, and is then sound for 30 s. It is given a take, and the standby starts.
With --control it never limps.
"""

import signal

from rig import CONTROL, Site, main, need, now, sleep


def play():
    site = Site()
    site.more["crane"] = "takeover_after = '2s'"
    site.start("crane-1")
    site.start("north")
    site.first_take("north")
    sleep(30)  # So its stalls are under a fifth of its time.
    for _ in range(0 if CONTROL else 50):
        for number, time in (signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.05):
            site.send_signal("north", number)
            sleep(time)
    sleep(30)
    take = site.run("north", "take", "crane-1")
    need(take.ok, "the take failed")
    print(f"north's commands in the last 29 s: {site.commands(1, 'north', now() - 29)}")
    site.start("south")
    sleep(4)
    print("the crane now obeys", site.obeys())
    return ["a controller that keeps its deadlines lost its crane"] * (site.obeys() != {"north"})


main(play)

#!/usr/bin/env python3
"""A release at a console that is paused takes 5 s to fail, and says that the machine has no such console.

With --control the console is not paused.
"""

import signal

from rig import CONTROL, Site, main


def play():
    site = Site().start_all()
    if not CONTROL:
        site.send_signal("north", signal.SIGSTOP)
    release = site.run("north", "release", "crane-1")
    print("release:", release)
    return ["the command neither succeeded nor failed within three seconds"] * (release.ended - release.given > 3.3)


main(play)

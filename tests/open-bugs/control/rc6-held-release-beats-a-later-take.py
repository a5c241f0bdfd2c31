#!/usr/bin/env python3
""" "A release that is held up undoes no later take".

North is paused for a second. Its operator gives a release, and 0.6 s later a take. The control has no pause.
It uses control/rig.py, unchanged."""

import signal

from rig import CONTROL, Site, main, sleep


def play():
    site = Site().start_all()
    if not CONTROL:
        site.send_signal("north", signal.SIGSTOP)
    release = site.give("north", "release", "crane-1")
    sleep(0.6)
    take = site.give("north", "take", "crane-1")
    sleep(0.4)
    site.send_signal("north", signal.SIGCONT)
    print("the earlier release:", release.wait())
    print("the later take:", take.wait())
    sleep(1)
    return ["the last command was the take, but the crane is released"] * (not site.obeys())


main(play)

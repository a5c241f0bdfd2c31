#!/usr/bin/env python3
""" "To end a release, take the crane", and `take_waiting` "takes the crane by itself after each boot".

South releases the crane, and is switched off. North takes it. Later everything boots with its own sound disk, north
last. In the control south is switched off only after north's take. It uses control/rig.py, unchanged."""

import signal

from rig import CONTROL, Site, main, need, sleep, until


def play():
    site = Site()
    site.more["north"] = "take_waiting = true"
    site.start_all("south")
    need(site.run("south", "release", "crane-1").ok, "the release failed")
    sleep(0.5)
    if not CONTROL:
        site.kill("south", signal.SIGTERM)
    sleep(1.5)
    need(site.run("north", "take", "crane-1").ok, "the take failed")
    sleep(1)
    for node in list(site.processes):
        site.kill(node, signal.SIGTERM)
    for node in "crane-1", "south", "north":
        site.boot(node)
        sleep(0.7)
    is_taken = until(lambda: site.obeys() == {"north"}, 5)
    return ["a release that a take had ended keeps north from the crane"] * (not is_taken)


main(play)

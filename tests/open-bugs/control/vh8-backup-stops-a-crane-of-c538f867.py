#!/usr/bin/env python3
""" "To end a release, take the crane. A console that ... starts from a backup then drops the release" (handover.md).

The crane runs $HAWSER_0_3, which is c538f867. North releases it, is backed up, takes it, and boots from the backup.
In the control the crane runs $HAWSER. It uses control/rig.py, unchanged."""

import os
import shutil

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site()
    need(os.environ.get("HAWSER_0_3"), "set $HAWSER_0_3")
    site.start("crane-1", program=None if CONTROL else os.environ["HAWSER_0_3"])
    site.start("north")
    site.first_take("north")
    need(site.run("north", "release", "crane-1").ok, "the release failed")
    sleep(1)
    shutil.copytree("north.state", "backup")
    site.first_take("north")
    site.kill("north")
    shutil.rmtree("north.state")
    shutil.copytree("backup", "north.state")
    site.boot("north")
    sleep(3)
    return ["a release that a take had ended has stopped the crane"] * (not site.obeys())


main(play)

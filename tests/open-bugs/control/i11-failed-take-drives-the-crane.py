#!/usr/bin/env python3
"""A take of a released crane with no list does not wait for a disk that has failed: the command fails, and the crane
obeys.

The disk becomes read-only after the release. No packet is lost. With --control the disk stays sound.
"""

import os
import subprocess

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site(["north"], listed=False)
    site.more["crane"] = "state_directory = 'state'"
    site.start_all()
    need(site.run("north", "release", "crane-1").ok, "the release failed")
    if not CONTROL:
        state, pid = os.path.abspath("state"), site.processes["crane-1"].pid
        subprocess.run(["nsenter", "--mount", "--target", str(pid), "mount", "-o", "bind,ro", state, state], check=True)
    take = site.run("north", "take", "crane-1")
    print("take:", take)
    sleep(2)
    count = site.commands(1, "north", take.ended)
    print(
        f"the crane got {site.commands(1, 'north', take.given) - count} commands before the take ended, and {count} after"
    )
    return ["the take failed though no answer was lost, and the crane obeys all the same"] * bool(count and not take.ok)


main(play)

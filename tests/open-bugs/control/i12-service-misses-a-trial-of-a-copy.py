#!/usr/bin/env python3
"""A listed crane's service undoes a release that was confirmed while a copy of its file was run by hand.

With --control the file itself is run by hand.
"""

import os
import shutil
import signal

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site()
    os.makedirs("/run/hawser")
    as_service = dict(RUNTIME_DIRECTORY="/run/hawser", STATE_DIRECTORY=os.path.abspath("var-lib-hawser"))
    site.start("crane-1", env=as_service)
    site.start("north")
    site.first_take("north")
    site.kill("crane-1", signal.SIGTERM)
    shutil.copy("crane-1.toml", "trial.toml")
    os.symlink("/run/shm-crane-1", "/run/shm-trial")
    trial = "crane-1" if CONTROL else "trial"
    site.start(trial, write=False)
    sleep(0.5)
    need(site.run("north", "take", "crane-1").ok, "the take failed")
    release = site.run("north", "release", "crane-1")
    need(release.ok, "the release failed")
    site.kill(trial, signal.SIGTERM)
    site.kill("north", signal.SIGTERM)
    site.start("north")
    site.start("crane-1", env=as_service)
    sleep(3)
    count = site.commands(1, "north", release.ended)
    print(f"after the confirmed release, and with no take, the crane got {count} commands")
    return ["a released crane obeys again"] * bool(count)


main(play)

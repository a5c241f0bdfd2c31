#!/usr/bin/env python3
"""Every link fails for 65 s in a survey of 100 s. `judge` must not say FITS of it. In the control they fail for only
10 s."""

import re

from rig import CONTROL, Links, background, hawser, main, sleep


def play():
    links = Links()
    _, paths = links.listen()
    background(lambda: (sleep(25), links.set(loss=1), sleep(10 if CONTROL else 65), links.set(loss=0)))
    done = hawser("survey", "probe", "quay", "--for", "100s", *paths, check=False)
    print("probe:", done.returncode, done.stderr)
    judged = hawser("survey", "judge", "quay", "--video", "1Mbit/s", check=False)
    print(re.sub(r"For the .*\n\]", "", judged.stdout, flags=re.S), judged.stderr, "judge:", judged.returncode)
    return judged.returncode == 0


main(play)

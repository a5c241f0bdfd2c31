#!/usr/bin/env python3
"""A survey has a blackout of 2 s. Its copy to the machine that judges breaks off in one trace, at the end of a line.
`judge` must not
say FITS. In the control the copy is whole."""

import re

from rig import CONTROL, UP, Links, background, hawser, main, sleep


def play():
    links = Links({"fibre": (8, 45), "5g": (25, 40)})
    background(lambda: (sleep(17), links.set("5g", ways=[UP], loss=1), sleep(2), links.set(loss=0)))
    links.survey(22)
    if not CONTROL:
        lines = open("quay/5g.up").readlines()
        open("quay/5g.up", "w").writelines(lines[: len(lines) // 3])
    judged = hawser("survey", "judge", "quay", "--video", "1Mbit/s", check=False)
    print(re.sub(r"For the .*\n\]", "", judged.stdout, flags=re.S), judged.stderr)
    return judged.returncode == 0


main(play)

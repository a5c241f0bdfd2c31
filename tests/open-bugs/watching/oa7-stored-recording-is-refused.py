#!/usr/bin/env python3
"""A survey was recorded by c538f867 ($PREVIOUS_HAWSER). The new `judge` must read it. In the control the new program
records it."""

import os
import subprocess

from rig import CONTROL, HAWSER, hawser, main


def play():
    maker = HAWSER if CONTROL else os.environ["PREVIOUS_HAWSER"]
    hawser("keygen", "--pool", "survey.secret")
    subprocess.Popen([maker, "survey", "listen", "127.0.0.1:7400", "127.0.0.1:7401"], stdout=subprocess.DEVNULL)
    subprocess.run(
        [
            maker,
            *"survey probe quay --for 13s --up-to 10Mbit/s --path a=127.0.0.1:7400 --path b=127.0.0.1:7401".split(),
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    judged = hawser("survey", "judge", "quay", "--video", "1Mbit/s", check=False)
    print(judged.stdout[-80:], judged.stderr)
    return "FIT" not in judged.stdout


main(play)

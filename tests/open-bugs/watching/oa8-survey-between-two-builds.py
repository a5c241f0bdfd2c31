#!/usr/bin/env python3
"""The listener still runs c538f867 ($PREVIOUS_HAWSER), and the prober is new; `--swap` turns that round. A survey of
13 s must work, or be
refused at once for its version. In the control both are new."""

import os
import subprocess
import sys

from rig import CONTROL, HAWSER, hawser, main, now


def play():
    listener, prober = HAWSER if CONTROL else os.environ["PREVIOUS_HAWSER"], HAWSER
    if "--swap" in sys.argv:
        listener, prober = prober, listener
    hawser("keygen", "--pool", "survey.secret")
    subprocess.Popen([listener, "survey", "listen", "127.0.0.1:7400"], stdout=subprocess.DEVNULL)
    began = now()
    done = subprocess.run(
        [prober, *"survey probe quay --for 13s --up-to 10Mbit/s --path a=127.0.0.1:7400".split()],
        capture_output=True,
        text=True,
    )
    print(f"after {now() - began:.0f} s:", done.returncode, done.stdout[:400], done.stderr, os.listdir("quay"))
    return now() - began > 30 or (done.returncode and "version" not in done.stderr)


main(play)

#!/usr/bin/env python3
"""A survey of 100 s has gone well for 25 s. Then the crane is out of reach for 65 s, while the listener keeps
running. What was measured must
not be thrown away. In the control that lasts for 30 s."""

import os

from rig import CONTROL, Links, background, hawser, main, sleep


def play():
    links = Links()
    _, paths = links.listen()
    background(lambda: (sleep(25), links.set(loss=1), sleep(30 if CONTROL else 65), links.set(loss=0)))
    done = hawser("survey", "probe", "quay", "--for", "100s", *paths, check=False)
    print(done.stdout[:600], done.stderr, "the folder has:", os.listdir("quay"))
    return not os.listdir("quay")


main(play)

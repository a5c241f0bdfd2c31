#!/usr/bin/env python3
"""A standby's `hawser release --all`, which fails, keeps `take_waiting` from working at this boot and at every later
one.

North has the crane and `take_waiting`. The crane is off when south, which has never had it, is given the command.
With --control it is not given.
"""

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site()
    site.more["north"] = "take_waiting = true"
    site.start_all()
    site.wires["north", 1].delay = 0.025
    site.kill("crane-1")
    if not CONTROL:
        release = site.run("south", "release", "--all")
        print("release at south:", release)
        need(not release.ok, "the release was confirmed")
    broken = []
    for boot in 1, 2:
        site.boot("crane-1")
        sleep(4)
        print(f"4 s after boot {boot}, the crane obeys", site.obeys() or "nobody")
        broken += [f"north has not taken the crane after boot {boot}, though its controller never released it"] * (
            site.obeys() != {"north"}
        )
    return broken


main(play)

#!/usr/bin/env python3
"""A take of many cranes, at a console that has just restarted, displaces a take that another console gave and had
confirmed later.

This is the manual's `restart && hawser take --all`. North cannot reach crane 1 for its first 1.6 s. Meanwhile east
takes that crane.
With --control north has heard the crane once since its restart.
"""

import signal

from rig import CONTROL, Site, main, need, now, sleep


def play():
    site = Site(["north", "south", "east"], cranes=20, together=True, rate=20).start_all("south")
    site.kill("north", signal.SIGTERM)
    site.link("north", CONTROL, crane=1)
    site.start("north")
    sleep(0.5)
    site.link("north", False, crane=1)
    many = site.give("north", "take", "--all")
    sleep(0.8)
    one = site.run("east", "take", "crane-1")
    print(f"east's take, given {one.given - many.given:.2f} s after north's:", one)
    need(one.ok, "east's take failed")
    sleep(max(0, many.given + 1.6 - now()))
    site.link("north", True)
    print("north's take --all:", many.wait())
    sleep(1)
    print("crane 1 obeys", site.obeys(1))
    return ["north's older command took the crane from east"] * bool(site.commands(1, "north", one.ended))


main(play)

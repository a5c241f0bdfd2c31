#!/usr/bin/env python3
"""A take of many cranes takes a crane that its controller has released, with a confirmation, after that take was given.

South has 40 cranes. North runs `hawser take --all`, and south then releases crane 9, whose turn is last. The first
32 cranes are
out of north's reach, which only makes the take last longer. With --control south's release comes after the take and
a take back.
"""

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site(cranes=40, together=True, rate=10).start_all("south")
    for n in sorted(site.cranes, key=str)[:32]:
        site.link("north", False, crane=n)
    many = site.give("north", "take", "--all")
    sleep(0.05)
    if CONTROL:
        many.wait()
        need(site.run("south", "take", "crane-9").ok, "south's take failed")
    release = site.run("south", "release", "crane-9")
    print(f"south's release, given {release.given - many.given:.2f} s after north's take:", release)
    need(release.ok, "the release failed")
    many.wait()
    sleep(1)
    count = site.commands(9, "north", release.ended)
    print(f"after it, crane 9 got {count} of north's commands")
    return ["a confirmed release was undone by a take that had been given before it"] * bool(count)


main(play)

#!/usr/bin/env python3
"""`take_waiting` "does not undo a release that the crane or this console knows of" (handover.md).

South is cut off, and north takes the crane. Then south releases it. North is off while the crane boots and south's
link returns, and then starts with `take_waiting`. In the control north has not taken the crane."""

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site().start_all("south")
    site.link("south", False)
    need(CONTROL or site.run("north", "take", "crane-1").ok, "the take failed")
    sleep(2)
    print("south's release:", site.run("south", "release", "crane-1"))
    site.kill("north")
    site.boot("crane-1")
    site.link("south", True)
    sleep(3)
    site.more["north"] = "take_waiting = true"
    site.start("north")
    sleep(3)
    return ["north has got the crane with no take after south's release"] * bool(site.obeys())


main(play)

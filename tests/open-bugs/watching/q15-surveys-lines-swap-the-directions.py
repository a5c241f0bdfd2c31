#!/usr/bin/env python3
"""The 5G takes 35 ms from the crane and 18 ms to it. The survey's lines for the crane go into the crane's file, and
those for the centre into the
centre's. The files have the roles of docs/operations.md, which hand-over needs. Then the fibre is cut, and the way
from the crane takes 63 ms.
No video may arrive silently late. The control has the roles that the survey's heading names."""

from rig import CONTROL, DOWN, UP, Links, Site, main, now, silently_late, sleep


def play():
    links = Links({"fibre": (8, 45), "5g": (35, 40)})
    links.set("5g", ways=[DOWN], delay=18)
    text, crane, centre = links.survey(12)
    print(text)
    site = Site(
        links,
        crane_paths=crane,
        centre_paths=centre,
        keys="",
        initiator="crane" if CONTROL and "crane, the initiator" in text else "centre",
    ).start()
    sleep(0.5)
    video = site.video(rate=100, size=200)
    sleep(3), links.set("fibre", loss=1), sleep(2), links.set("5g", ways=[UP], delay=63)
    began = now()
    sleep(8)
    return len(silently_late(site, video, "centre", "video", began)) > 10


main(play)

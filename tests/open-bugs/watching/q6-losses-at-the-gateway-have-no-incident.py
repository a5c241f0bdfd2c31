#!/usr/bin/env python3
"""The centre's player is away for 12 s, and the centre numbers all that video as lost. Those seconds must not be
good, and the gap must get an
incident. In the control the paths from the crane are cut instead."""

from rig import CONTROL, UP, Links, Site, main, quality


def play():
    links = Links()
    site = Site(links).start()
    video, _ = site.video(), site.commands()
    steps = (
        (lambda: links.set(ways=[UP], loss=1), lambda: links.set(loss=0))
        if CONTROL
        else (video.stop_listening, video.listen)
    )
    began, ended, good = quality(site, *steps)
    lost, told = len(site.numbers("centre", "video", "lost")), sum(it["lost"] for it in site.log("centre", "incident"))
    print(
        f"{len(video.missing(began - 3, ended + 1))} never came, {lost} have `lost` lines, and {told} are in the centre's incidents"
    )
    print("at the centre:", site.explain(), "\nat the crane:", site.explain("crane-1", "centre"))
    assert lost > 1000
    return good > 2 or told < lost / 2


main(play)

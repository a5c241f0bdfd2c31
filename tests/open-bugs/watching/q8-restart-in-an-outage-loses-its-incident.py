#!/usr/bin/env python3
"""All paths are cut for 10 s. After 6 s the operator restarts the centre, cleanly. The centre's log and `hawser
explain` must then have that gap.
The control has no restart."""

import re

from rig import CONTROL, Links, Site, main, now, sleep


def play():
    links = Links()
    site = Site(links).start()
    video, _ = site.video(), site.commands()
    sleep(3)
    began = now()
    links.set(loss=1), sleep(6)
    if not CONTROL:
        site.stop("centre"), site.start("centre")
    sleep(max(0, began + 10 - now())), links.set(loss=0), sleep(5)
    told, listed = [it["gap_ms"] for it in site.log("centre", "incident")], site.explain()
    print(
        f"{len(video.missing(began, now() - 1))} messages never came. Gaps in the log: {told}\n{listed}\n{site.row()}"
    )
    assert not video.missing(now() - 1.2, now() - 1)
    return sum(told) < 5000 or sum(map(int, re.findall(r"(\d+) ms", listed))) < 5000


main(play)

#!/usr/bin/env python3
"""A reload at the console of a crane with no list drops a release that has not arrived yet, and the console drives
again.

The release is given in an outage. Then the path's `rate` is changed at the console. With --control there is no reload.
"""

from rig import CONTROL, Site, main, sleep


def play():
    site = Site(["north"], listed=False).start_all()
    site.link("north", False)
    release = site.run("north", "release", "crane-1")
    print("release:", release)
    if not CONTROL:
        site.path_rate["north"] = "25Mbit/s"
        print("reload:", site.reload("north"))
    sleep(0.5)
    site.link("north", True)
    sleep(3)
    count = site.commands(1, "north", release.ended)
    print(
        f"after the release the crane got {count} commands, and named the controllers {[it for _, it in site.named[1]]}"
    )
    return [
        "the console's process never ended and nobody gave a take, but it drives the crane that it released"
    ] * bool(count)


main(play)

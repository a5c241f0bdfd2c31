#!/usr/bin/env python3
"""`hawser release` succeeds, although the crane never heard it and a standby has taken over since it was given.

North's link is out for 1.6 s, and its operator releases the crane at the start of that. With --control there is no
outage.
"""

from rig import CONTROL, Site, main, sleep


def play():
    site = Site()
    site.more["crane"] = "takeover_after = '500ms'"
    site.start_all()
    site.link("north", CONTROL)
    release = site.give("north", "release", "crane-1")
    sleep(1.6)
    site.link("north", True)
    print("release at north:", release.wait())
    sleep(2)
    count = site.commands(1, "south", release.ended + 0.3)
    print(
        f"afterwards the crane got {count} of south's commands; the rig's worst stall was {site.loop.worst_stall * 1000:.0f} ms"
    )
    return ["the release was confirmed and nobody gave a take, but the crane obeys south"] * bool(release.ok and count)


main(play)

#!/usr/bin/env python3
"""A receiving thread gets about twice the short messages that it can deliver, on six connections.

From 2 s on, some stream must have 99% on time in most seconds. The control sends a fifth as much.
Set RATE higher on a core that is not overloaded by 100,000 messages a second.
"""

import os

from rig import CONTROL, Site, centre, main, missed, overload


def play():
    site = Site()
    centre(site, cranes=6, deadline=60)
    began = overload(site, int(os.environ.get("RATE", 100_000)) / (5 if CONTROL else 1), seconds=7)
    faults, lag = site.judge(), site.lag()
    counts = [[missed(it, began + second, began + second + 1) for it in site.streams] for second in range(2, 7)]
    best = [min(lost / sent for lost, sent in it) for it in counts]
    paused = {it["peer"] for it in site.lines("b", "alarm") if it["alarm"] == "peer_overloaded"}
    print("the best stream of each second missed", ", ".join(f"{it:.1%}" for it in best))
    print(f"{len(paused)} of 6 streams were ever paused; the rig stalled for {lag:.0f} ms", *faults)
    assert lag < 40, "the machine stalled"
    return faults or sum(it > 0.01 for it in best) >= 3


main(play)

#!/usr/bin/env python3
"""An overloaded receiver has six unordered streams with a deadline of 240 ms.

Each loss must be reported within 100 ms of its deadline. The control has the same overload, with ordered streams.
Set RATE higher on a core that is not overloaded by 100,000 messages a second.
"""

import os

from rig import CONTROL, Site, centre, main, overdue, overload


def play():
    site = Site()
    centre(site, cranes=6, deadline=240, delivery="ordered" if CONTROL else "unordered")
    overload(site, int(os.environ.get("RATE", 100_000)))
    faults, lag = site.judge(), site.lag()
    delays = [it for stream in site.streams for it in overdue(stream)]
    assert delays, "there was no overload"
    late = sum(it > 0.1 + lag / 1e3 for it in delays)
    print(f"{late} of {len(delays)} losses were reported late; the worst took {max(delays) * 1e3:.0f} ms;", end=" ")
    print(f"the rig stalled for {lag:.0f} ms", *faults)
    return faults or late


main(play)

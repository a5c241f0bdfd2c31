#!/usr/bin/env python3
"""Z18. For 10 s the only path of 32 unframed streams loses 60%. No host is overloaded.

The receiver's log must stay under 3 MB, which is four times what framed streams write. The control's are framed.
"""

import os

from rig import CONTROL, Site, centre, main, sleep


def play():
    site = Site()
    centre(site, cranes=32, deadline=60, delay=25)
    for stream in site.streams:
        stream.at_receiver["framed"] = CONTROL
    site.start()
    site.wait_for_epochs()
    site.wires[0].set(loss=0.6)
    for stream in site.streams:
        stream.send(1000, 200, burst=8)
    sleep(10)
    site.quiet()
    sleep(1)
    size, lines = os.path.getsize("a.log"), site.lines("a")
    overloads = sum(it.get("alarm") == "overloaded" for it in lines)
    print(f"{len(lines)} lines, {size / 1e6:.1f} MB, {overloads} alarms of overload", *site.check_alive())
    return site.crashes or size > 3e6


main(play)

#!/usr/bin/env python3
"""YO4. The port's view charges a sound crane with what its desk has missed of another crane, as a fault.

Desk 1 drives crane 1, which dies. The operator goes on to crane 2, of which nothing is lost. The control lets crane 1 live.
"""

import signal
import time

from rig import API, INVENTORY, TOP, main, need, now, said


def play(port, control):
    port.open(inventory=TOP + INVENTORY + API)
    port.seat(1, 1)
    time.sleep(3)
    if not control:
        port.stop("crane-0001", signal.SIGKILL)
    time.sleep(5)
    print("before:", port.rows()["crane-0002"])
    port.seat(1, 2)
    time.sleep(1)
    began = now()
    time.sleep(12)
    missed = [
        it
        for name in ("desk-0001", "crane-0002")
        for it in port.frames[name]
        if it.at > began and it.kind in ("lost", "late", "link_down")
    ]
    need(not missed and port.got("desk-0001", began).get("crane-0002", 0) > 600, f"crane 2 is not sound: {missed[:3]}")
    row, status = port.rows()["crane-0002"], port.ask("status", "--crane", "2")
    print(said(status))
    return (
        row["miss_ratio"] > 0.1
        and f"crane 2 has missed nothing, and is shown as {row['state']} with {row['miss_ratio']:.0%} missed"
    )


main(play)

#!/usr/bin/env python3
"""A driver's desk crashes and starts again, so it has no crane. The port's view shows that crane with no fault.

With --control the desk stays dead."""

import signal
import time

from rig import API, INVENTORY, TOP, main


def play(port, control):
    port.open(inventory=TOP + INVENTORY + API)
    port.seat(1, 1)
    time.sleep(2)
    port.stop("desk-0001", signal.SIGKILL)
    if not control:
        port.start("desk-0001")
    time.sleep(12)
    is_dark, row = not port.flow()["desk-0001"], port.rows()["crane-0001"]
    print(row)
    return is_dark and row["state"] == "ok" and "the driver has no picture, and the crane's row is ok"


main(play)

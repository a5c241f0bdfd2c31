#!/usr/bin/env python3
"""VW2. No program takes the commands at a driven crane. The port's view says only that they miss their deadline.

With --control it is the desk's player that is missing."""

import time

from rig import API, INVENTORY, TOP, address, main


def play(port, control):
    port.open(inventory=TOP + INVENTORY + API, apps=False)
    port.background(port.writer, "crane-0001", (address("crane-0001"), 7300), 0.02)
    port.background(port.writer, "desk-0001", ("127.0.0.1", 7412), 0.02)
    reader = ("crane-0001", (address("crane-0001"), 7302)) if control else ("desk-0001", ("127.0.0.1", 7410))
    port.background(port.reader, *reader)
    port.seat(1, 1)
    time.sleep(6)
    causes = [it["cause"] for it in port.rows()["crane-0001"]["causes"]]
    return not any("no listener" in it for it in causes) and f"the row has only {causes}"


main(play)

#!/usr/bin/env python3
"""A host's reload starts its connection to a desk anew, so that desk, which drives through it, loses its crane. The desk's log gives
the cause `released`, although nobody has released it. --control reloads an unchanged file."""

import re

from rig import A, Port, desk, main, sleep


def play(control):
    port = Port(hosts={A: [1]}, desks=[1], direct=[], takeover=None, tunnel="", rate=30).up()
    port.seat(A, 1, 1)
    port.edits[A] = lambda text: text if control else re.sub(r"(connect = .*)", r'\1\nrate = "50Mbit/s"', text)
    port.write(), port.reload(A)
    sleep(3)
    print(f"the desk: {port.changes(desk(1))}\nthe host: {port.changes(A)}")
    return port.changes(desk(1))[-1][3] == "released" and "a drive that a reload has ended is logged as released"


main(play)

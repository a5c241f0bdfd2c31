#!/usr/bin/env python3
"""A thread loops over `peer.events()` at an attached endpoint, and another closes the peer. The loop must end.

--control: the same program links the library.
"""

import time

from rig import CONTROL, Service, attached, linked, main, stream, write


def play():
    write("crane", "north", receive=[stream("commands")])
    CONTROL or Service("crane")
    program = (linked if CONTROL else attached)("crane", "background(read, far.events())", "far.close()")
    time.sleep(3)
    print("the loop has ended:", bool(program.events("End")))
    return not program.events("End")


main(play)

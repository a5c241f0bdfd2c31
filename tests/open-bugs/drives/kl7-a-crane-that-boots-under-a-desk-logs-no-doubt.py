#!/usr/bin/env python3
"""A crane boots while a desk drives it. The commands of that time are in no frame and in no line. With --control it only crashes."""

import os
import shutil

from rig import AFTER_END, A, Port, confirmed, crane, main, sleep, until


def play(control):
    port = Port(hosts={A: [1]}, standby={}, desks=[1], direct=[], tunnel="", takeover=None).up()
    port.seat(A, 1, 1)
    sleep(1)
    port.stop(crane(1))
    if not control:
        shutil.rmtree(f"{crane(1)}/shm")
        os.mkdir(f"{crane(1)}/shm")
    sleep(1)
    port.start(crane(1))
    until(lambda: confirmed(port.take(A, 1)), 10, "the host has its crane")
    sleep(2)
    is_told = port.log(crane(1), "unreported") or any(it.kind == AFTER_END for it in port.got[crane(1)])
    return not is_told and "the crane has no word of a second's commands"


main(play)

#!/usr/bin/env python3
"""A reload lowers a ring's deadline from 1 s to 60 ms under a running `hawsersrc`. No frame may then be silently late.

--control: the pipeline starts after the reload.
"""

import time

from rig import CONTROL, Service, attached, main, need, numbers_on_bus, screen, stream, viewer, write


def play():
    def configure(deadline):
        write("crane", "north", send=[stream("video", deadline)])
        write("north", "crane", receive=[stream("video", deadline)])

    configure("1s")
    crane, north, shown = Service("crane"), Service("north"), screen()
    sender = attached("crane", "video = far.sender('video')")
    if not CONTROL:
        program = viewer("socket=north.sock")
        sender("video.wait_for_epoch(5); send(video, 20, 100, text='old')")
        time.sleep(1.2)
    configure("60ms")
    north.reload(), crane.reload()
    time.sleep(0.5)
    if CONTROL:
        program = viewer("socket=north.sock")
    sender("video.wait_for_epoch(5); send(video, 100, 100, text='new')")
    time.sleep(1.3)
    named = numbers_on_bus(program, "hawser-late")
    ages = [at - sent for at, text, number, sent in shown if text == "new" and number not in named]
    need(any(it[1] == "new" for it in shown), "nothing was shown")
    late = sum(it > 0.2 for it in ages)
    print(f"{late} of 100 were shown over 200 ms old with no notice; the oldest was {max(ages, default=0):.3f} s old")
    return late > 0


main(play)

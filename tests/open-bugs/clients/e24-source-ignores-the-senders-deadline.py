#!/usr/bin/env python3
"""The sender's deadline is 60 ms and the receiver's 1 s, so the shorter holds. No frame may be shown silently late.

--control: both have 60 ms.
"""

import time

from rig import CONTROL, Service, attached, main, need, numbers_on_bus, screen, stream, viewer, write


def play():
    write("crane", "north", send=[stream("video", "60ms")])
    write("north", "crane", receive=[stream("video", "60ms" if CONTROL else "1s")])
    _crane, shown, program = Service("crane"), screen(), viewer("file=north.toml")
    attached("crane", "video = far.sender('video'); video.wait_for_epoch(5); send(video, 100, 100)")
    time.sleep(1.3)
    need(shown, "nothing was shown")
    named = numbers_on_bus(program, "hawser-late")
    ages = [at - sent for at, _, number, sent in shown if number not in named]
    late = sum(it > 0.2 for it in ages)
    print(f"{late} of 100 were shown over 200 ms old with no notice; the oldest was {max(ages, default=0):.3f} s old")
    return late > 0


main(play)

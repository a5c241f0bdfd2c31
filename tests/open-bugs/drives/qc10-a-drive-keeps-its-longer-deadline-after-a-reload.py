#!/usr/bin/env python3
"""A direct driver's reload shortens the video's deadline from 400 to 100 ms, on a line of 150 ms. Nothing that is written
after the reload has returned may come unnamed.

With --control the desk drives through the host.
"""

from rig import FIELD, LATE, A, Port, crane, desk, main, now, sleep


def shorten(text):
    return "\n".join(it.replace("400ms", "100ms") if '"video"' in it else it for it in text.split("\n"))


def play(control):
    port = Port({A: [1]}, desks=[1], direct=[] if control else [1], tunnel="", deadline="400ms")
    port.up().seat(A, 1, 1)
    port.shape(port.ways(crane(1), FIELD), delay=0.15)
    sleep(2.5)
    port.edits[desk(1)] = shorten
    port.write()
    port.reload(desk(1))
    since = now()
    sleep(4)
    reports = [it for it in port.got[desk(1)] if it.kind == LATE]
    named = {(it.epoch, number) for it in reports for number in range(it.number, it.number + it.value)}
    late = [it for it in port.pictures(1, 1) if it.written > since and it.at - it.written > 0.12]
    silent = sum((it.epoch, it.number) not in named for it in late)
    return silent and f"{silent} messages came after over 120 ms, with no report"


main(play)

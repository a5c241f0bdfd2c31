#!/usr/bin/env python3
"""A directly driven crane is cut off, and then boots in order. Its desks must get numbers for the video of the cut.

With --control only its process restarts.
"""

import signal

from rig import FIELD, A, Port, crane, desk, main, sleep, until


def play(control):
    port = Port({A: [1]}, desks=[1, 3], direct=[1], tunnel="", takeover=None)
    way = port.ways(crane(1), FIELD)
    port.shape(way, delay=0.02)
    port.quiet.add(crane(1))
    port.up()
    assert port.assign(A, 1, 1).status == port.assign(A, 3, 1, "watch").status == 200

    def film():
        port.quiet.clear()
        sleep(1)
        port.quiet.add(crane(1))

    sleep(1)
    film()
    port.cut(way)
    film()
    sleep(0.1)
    port.stop(crane(1), signal.SIGTERM)
    if not control:
        port.forget(crane(1))
    port.start(crane(1))
    sleep(0.3)
    port.cut(way, -1)
    until(lambda: port.take(A, 1).status == 200, 10, "a take")
    sleep(1.5)
    film()
    sleep(1)
    port.stop(crane(1), signal.SIGTERM)
    sleep(1)
    sent = sum(it["next"] for it in port.log(crane(1), "epoch_ended") if it.get("stream") == "video")
    short = {desk(it): sent - port.numbers(desk(it)) for it in (1, 3)}
    return ", ".join(f"{name} has no number for {count}" for name, count in short.items() if count > 0)


main(play)

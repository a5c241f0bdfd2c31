#!/usr/bin/env python3
"""The video has a steady latency of 50 ms, and no link loses anything. A direct driver's watcher must get it too.

With --control the same desk drives through the host.
"""

from rig import FIELD, A, Port, crane, desk, main, now, sleep


def play(control):
    direct = [] if control else [1]
    port = Port({A: [1]}, desks=[1, 2], direct=direct, tunnel="", deadline="60ms", video='delivery = "50ms"')
    port.shape(port.ways(crane(1), FIELD), delay=0.008)
    port.shape(port.ways(desk(1)), delay=0.006)
    port.up()
    assert port.assign(A, 1, 1).status == port.assign(A, 2, 1, "watch").status == 200
    sleep(2)
    since = now()
    sleep(5.5)
    driver, watcher = (sum(since < it.written < since + 5 for it in port.pictures(own, 1)) for own in (1, 2))
    return watcher < driver / 2 and f"the driver got {driver} messages, and the watcher {watcher}"


main(play)

#!/usr/bin/env python3
"""No clock pauses. A forward queue of 15 ms drains while one of 30 ms stands on the way back for 0.3 s, four times.
At most five messages that were on time may be named. With --control there is no forward queue."""

from rig import CONTROL, Pair, main, sleep


def play(run):
    pair = Pair(delivery="50ms", jitter=0.001).open(100)
    for up, back, seconds in [(0.015, 0, 0.4), (0.015, 0.03, 0.15), (0, 0.03, 0.15), (0, 0, 0.3)] * 4:
        for wire in pair.wires:
            wire.longer.update(up=0 if CONTROL else up, back=back)
        sleep(seconds)
    sleep(2)
    pair.judge()
    return sum(pair.is_named(it) and pair.age(it) < pair.deadline for it in pair.got) > 5


main(play, 6)

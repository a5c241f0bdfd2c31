#!/usr/bin/env python3
"""No clock pauses. A queue of 20 ms stands on the way back for 0.12 s. As it drains, one of 15 ms stands forward for
0.2 s. Four times. At most five messages that were on time may be named. With --control there is no forward queue."""

from rig import CONTROL, Pair, main, sleep


def play(run):
    pair = Pair(delays=[[0.008], [0.008, 0.025, 0.04]][run % 2], delivery="50ms", jitter=0.001).open(100)
    for up, back, seconds in [(0, 0.02, 0.12), (0.015, 0, 0.2), (0, 0, 0.7)] * 4:
        for wire in pair.wires:
            wire.longer.update(up=0 if CONTROL else up, back=back)
        sleep(seconds)
    sleep(2)
    pair.judge()
    return sum(pair.is_named(it) and pair.age(it) < pair.deadline for it in pair.got) > 5


main(play, 6)

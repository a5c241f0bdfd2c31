#!/usr/bin/env python3
"""Every way back is cut. Then the receiver alone is paused unseen for 45 ms, and the routes become as much longer.
A late message must be lost, or be named within three seconds. With --control the ways back stay whole.

A heartbeat that is still on the slower path at the pause gives it away. So every other run has two equal paths."""

from rig import CONTROL, Pair, main, sleep


def play(run):
    pair = Pair(delays=[0.025, 0.04 if run % 2 else 0.025]).open()
    for wire in pair.wires:
        wire.cut = set() if CONTROL else {"back"}
    sleep(0.3)
    pair.slow_down(0.045)
    sleep(0.025)
    pair.pause("receiver", 0.045)
    sleep(5)
    pair.is_writing = False
    sleep(3)
    return pair.judge()


main(play, 4)

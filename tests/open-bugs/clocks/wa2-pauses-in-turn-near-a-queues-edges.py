#!/usr/bin/env python3
"""A forward queue of 20 ms stands. LEAD seconds after it began the receiver is paused unseen for 20 ms, and 0.3 s
later the sender. The queue drains TRAIL seconds after that. Three times. No message may be silently late. With
--control there is no queue."""

import os

from rig import CONTROL, Pair, main, sleep

LEAD, TRAIL = float(os.environ.get("LEAD", 0.1)), float(os.environ.get("TRAIL", 0.02))


def play(run):
    pair = Pair(delivery="55ms", jitter=0.001).open(100)
    for _ in range(3):
        pair.slow_down(0 if CONTROL else 0.02)
        sleep(LEAD)
        pair.pause("receiver", 0.02)
        sleep(0.3)
        pair.pause("sender", 0.02)
        sleep(TRAIL)
        pair.slow_down(0)
        sleep(1.2)
    sleep(2)
    return pair.judge()


main(play, 6)

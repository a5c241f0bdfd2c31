#!/usr/bin/env python3
"""Z2. The receiver alone is paused unseen for 45 ms, while the routes are as much longer. It is killed 0.5 s later,
and restarted.
With --control it gets SIGTERM."""

import signal

from rig import CONTROL, Pair, main, sleep


def play(run):
    pair = Pair(delays=[0.025, 0.04]).open()
    pair.slow_down(0.045)
    sleep(0.025)
    pair.pause("receiver", 0.045)
    sleep(0.2)
    pair.slow_down(0)
    sleep(0.3)
    pair.processes["receiver"].send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    pair.processes["receiver"].wait()
    pair.start("receiver")
    sleep(3)
    assert len({it["epoch"] for it in pair.got}) > 1, "the stream did not resume"
    return pair.judge()


main(play, 3)

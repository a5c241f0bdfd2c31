#!/usr/bin/env python3
"""N18. The fibre is absent, and the radios are 45 ms slower forward for half a second. The receiver is paused unseen
for 45 ms
as that begins, and the sender as it ends. With --control the sender is not paused."""

from rig import CONTROL, Pair, main, sleep


def play(run):
    pair = Pair(delays=[0.025, 0.04], deadline=0.06, claims=False).open()
    pair.slow_down(0.045)
    sleep(0.025)
    pair.pause("receiver", 0.045)
    sleep(0.5)
    if not CONTROL:
        pair.pause("sender", 0.045)
    pair.slow_down(0)
    sleep(3)
    return pair.judge()


main(play, 5)

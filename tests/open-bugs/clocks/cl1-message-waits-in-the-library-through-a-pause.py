#!/usr/bin/env python3
"""A Python program takes 150 ms for each command, and three come at once, with a deadline of 500 ms as in
docs/python.md.
While it works on the first, its host alone is paused unseen for 2 s. No call may then return the others without a
`Late`.
With --control the clocks show the pause."""

from rig import CONTROL, Pair, main, sleep, until


def play(run):
    pair = Pair(deadline=0.5, library=True).open_program(works=0.15)
    for _ in range(3):
        pair.write()
    sleep(0.12)
    pair.pause("receiver", 2, *[()] * CONTROL)
    sleep(3)
    before = len(pair.got)
    until(lambda: pair.write() or sleep(0.3) or len(pair.got) > before)
    sleep(1.5)
    return pair.judge()


main(play, 5)

#!/usr/bin/env python3
"""The manual: desk_gets_nothing if a crane's driver has lost it by no command. Here the desk restarts, and then the host dies or,
with --drain, is drained. With --crane only the crane restarts. --control only restarts the desk."""

import sys

from monitored import Watched

from rig import A, B, crane, desk, main, sleep

D, K = desk(1), crane(1)
DIRECT = [1, 2] if "--direct" in sys.argv else []


def play(control):
    p = Watched({A: [1]}, {B: [1]}, desks=[1], direct=DIRECT, top="take_waiting = true\n", takeover="1s").up()
    p.seat(A, 1, 1), sleep(2)
    who = K if "--crane" in sys.argv and not control else D
    p.stop(who), sleep(1), p.start(who), sleep(3)
    print("at first", p.view())
    if who == D and not control:
        p.hawser("drain", "--console", at=A) if "--drain" in sys.argv else p.stop(A)
    sleep(4)
    host = A if control or who == K else B
    before = p.seconds(host)
    drives = p.drives(1, 1, 5)
    rated = p.rated(host, before)
    print(p.view(), rated, "drives:", drives)
    is_told = any("gets_nothing" in it for it in p.troubles(host))
    return not drives and not is_told and f"the driver has lost its crane by no command, and {host} counts {rated}"


main(play, 90)

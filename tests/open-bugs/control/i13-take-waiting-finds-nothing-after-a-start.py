#!/usr/bin/env python3
"""`systemctl start ... && hawser take --waiting` succeeds and takes nothing, though a crane in reach waits.

The path takes 25 ms each way. With --control the command comes a second after the console's `ready`.
"""

from rig import CONTROL, Site, main, sleep


def play():
    site = Site(delay=0.025)
    site.start("crane-1")
    sleep(1)
    site.start("north")
    sleep(CONTROL)
    take = site.run("north", "take", "--waiting")
    print("take --waiting:", take)
    sleep(2)
    return ["the command succeeded, and left a waiting crane in reach"] * (take.ok and site.obeys() != {"north"})


main(play)

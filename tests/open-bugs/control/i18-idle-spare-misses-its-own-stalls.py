#!/usr/bin/env python3
"""A standby to which no application writes does not notice its own stalls, and takes the crane from a controller
that is no worse.

Both consoles are stopped together, for 0.25 s in every 0.4 s. With --control the standby's application writes, in
vain, all the time.
"""

import signal

from rig import CONTROL, Site, main, now, sleep


def play():
    site = Site()
    site.more["crane"] = "takeover_after = '1s'"
    site.silent = [] if CONTROL else ["south"]
    site.start_all()
    sleep(3)
    began = now()
    while now() - began < 12 and site.named[1][-1][1] == 0:
        for number, time in (signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.15):
            for node in "north", "south":
                site.send_signal(node, number)
            sleep(time)
    moved = site.named[1][-1][1] == 1
    print(f"after {now() - began:.1f} s the crane has {'moved' if moved else 'not moved'}")
    return ["a standby that had itself stalled in the last 3 s took the crane"] * moved


main(play)

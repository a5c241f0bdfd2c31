#!/usr/bin/env python3
"""A controller that stands still for half of its time keeps its crane for ever, beside a sound standby.

`takeover_after` is 2 s. North is stopped for 1.5 s in every 3 s. With --control it is stopped for the same share, in
stalls of 0.25 s.
"""

import os
import signal

from rig import CONTROL, Site, main, now, sleep

STALL = 0.25 if CONTROL else float(os.environ.get("STALL", 1.5))
RUN = float(os.environ.get("RUN", STALL))


def play():
    site = Site()
    site.more["crane"] = "takeover_after = '2s'"
    site.start_all()
    sleep(3)
    began, lost = now(), 0
    while now() - began < 30 and not site.commands(1, "south", began):
        site.send_signal("north", signal.SIGSTOP)
        sleep(STALL)
        site.send_signal("north", signal.SIGCONT)
        sleep(RUN)
        lost += STALL
    took, moved = now() - began, site.commands(1, "south", began)
    share = site.commands(1, "north", began) / (took * site.rate)
    print(
        f"north lost {lost:.1f} s of {took:.1f} s, and {share:.0%} of its commands arrived; the crane has {'moved' if moved else 'not moved'}"
    )
    print(f"the rig's worst stall was {site.loop.worst_stall * 1000:.0f} ms")
    return ["the controller lost far more than `takeover_after` and a fifth of its time, and kept its busy crane"] * (
        not moved
    )


main(play)

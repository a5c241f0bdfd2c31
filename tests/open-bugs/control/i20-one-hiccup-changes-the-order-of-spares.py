#!/usr/bin/env python3
"""After one stall of the first standby, chance decides which standby gets a dead controller's crane.

In each of up to eight rounds south is stopped for 0.3 s, and north dies just after that. With --control south is not
stopped.
"""

import signal

from rig import CONTROL, Site, main, need, sleep


def play():
    site = Site(["north", "south", "east"])
    site.more["crane"] = "takeover_after = '1s'"
    site.start_all()
    for round in range(8):
        sleep(3.5)
        if not CONTROL:
            site.send_signal("south", signal.SIGSTOP)
            sleep(0.3)
            site.send_signal("south", signal.SIGCONT)
        sleep(0.3 + round * 0.03)
        site.kill("north")
        sleep(3)
        print(
            f"round {round + 1}: the crane obeys {site.obeys()}; the rig's worst stall was {site.loop.worst_stall * 1000:.0f} ms"
        )
        need(site.obeys(), "nobody took over")
        if site.obeys() != {"south"}:
            return ["the crane did not go to the first standby that was heard and had room"]
        site.start("north")
        site.first_take("north")
    return []


main(play)

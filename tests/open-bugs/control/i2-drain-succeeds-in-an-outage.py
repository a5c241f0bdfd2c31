#!/usr/bin/env python3
"""`hawser drain --console` says that the machine controls no crane, while a crane whose link has blinked still obeys
it.

The crane's radio is out for 1 s. The operator does as the manual says: `hawser drain --console && stop`. With
--control there is no outage.
"""

import signal
import threading

from rig import CONTROL, Site, main, sleep


def play():
    site = Site().start_all()
    site.link(None, CONTROL)
    threading.Timer(1, site.link, (None, True)).start()
    sleep(0.4)
    drain = site.run("north", "drain", "--wait", "10s")
    print("drain at north:", drain)
    if not drain.ok:
        return []
    site.kill("north", signal.SIGTERM)
    sleep(5)
    print("5 s after north was stopped, the crane obeys", site.obeys() or "nobody")
    print("south was last told that the controller is", site.lines("south", "controller")[-1].get("console"))
    return ["the drain succeeded, but the crane was never handed to its standby"] * (site.obeys() != {"south"})


main(play)

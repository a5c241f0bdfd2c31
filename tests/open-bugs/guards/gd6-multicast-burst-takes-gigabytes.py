#!/usr/bin/env python3
"""A centre has a tunnel to 250 cranes, which need not be running. A program there sends 4,000 datagrams to a
multicast group.

That is 4.8 MB, and fits the device's queue. The centre's memory must not grow by 100 MB. In the control, the same
datagrams go to one crane.
"""

import os
import socket

from rig import CONTROL, Site, main, sleep

CRANES = int(os.environ.get("CRANES", 250))


def play():
    site = Site()
    site.tunnel_centre(CRANES)
    application = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    application.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("10.88.255.254"))
    before = site.megabytes("centre")
    for _ in range(4000):
        application.sendto(bytes(1200), ("10.88.0.1" if CONTROL else "239.1.1.1", 5000))
    sleep(10)
    grown = site.megabytes("centre") - before
    print(f"10 s later, the centre of {CRANES} cranes has {grown:.0f} MB more than its {before:.0f} MB", *site.deaths())
    return grown > 100 or site.deaths()


main(play)

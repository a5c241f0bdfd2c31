#!/usr/bin/env python3
"""MS1. With the fibre cut, video that a host passes on to a desk misses over 0.1%.

The desks are 8 ms from their hosts, on a path that loses nothing. Three cranes have the brief's bursts of 20
packets, and
three have relays at the edge and fades of 10 ms. The control has no desks, and its hosts are those 8 ms further away.
With `--room`, the desks are in their hosts' room, and all cranes have far relays and fades of 10 ms.
"""

import sys

from rig import CONTROL, EDGE, FAR, Site, Tally, is_broken, main, play_a_cut

BURSTS, FADES = dict(loss=0.05, burst=-20), dict(loss=0.05, fade=10)


def play():
    delay, networks = (0, [(FADES, FAR)] * 6) if "--room" in sys.argv else (8, [(BURSTS, FAR), (FADES, EDGE)] * 3)
    way = dict(farther=delay) if CONTROL else dict(desk=delay)
    sites = [Site(dict(video=("crane", None, 240, 8, 1200)), *it, **way) for it in networks]
    cut = play_a_cut(sites, 30 if delay else 50)
    return is_broken([Tally(it, "video", cut) for it in sites])


main(play)

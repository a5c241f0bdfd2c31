#!/usr/bin/env python3
"""MS2. With the fibre cut, a desk's stream to its crane misses over 0.1%, since the relays' repairs come too late.

The desks are 8 ms from their hosts, on a path that loses nothing. The relays are at the edge, and the radios lose 5% in
fades of 10 ms. The control has no desks, and its hosts are those 8 ms further away.
"""

from rig import CONTROL, EDGE, Site, Tally, is_broken, main, play_a_cut


def play():
    way = dict(farther=8) if CONTROL else dict(desk=8)
    sites = [
        Site(dict(console=("centre", None, 240, 8, 1200)), dict(loss=0.05, fade=10), EDGE, **way) for _ in range(6)
    ]
    cut = play_a_cut(sites, 35)
    return is_broken([Tally(it, "console", cut) for it in sites])


main(play)

#!/usr/bin/env python3
"""Every path to the crane is dead for 12 s, while its video still comes and nobody happens to send a command. The
centre's status says `down`, so
those seconds must not be good. In the control, commands are sent."""

from rig import CONTROL, DOWN, Links, Site, main, quality


def play():
    links = Links()
    site = Site(links).start()
    site.video(), CONTROL and site.commands()
    return quality(site, lambda: links.set(ways=[DOWN], loss=1), lambda: links.set(loss=0))[2] > 2


main(play)

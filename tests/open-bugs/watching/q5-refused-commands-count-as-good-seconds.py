#!/usr/bin/env python3
"""A reload at the crane misspells `commands`, so none gets through. Those seconds must not count as good in the
service level.
In the control the paths to the crane are cut instead."""

from rig import CONTROL, DOWN, Links, Site, main, quality


def play():
    links = Links()
    site = Site(links).start()
    _, commands = site.video(), site.commands()
    if CONTROL:
        steps = lambda: links.set(ways=[DOWN], loss=1), lambda: links.set(loss=0)
    else:
        steps = (
            lambda: site.reload("crane-1", '"commands"', '"comands"'),
            lambda: site.reload("crane-1", '"comands"', '"commands"'),
        )
    began, ended, good = quality(site, *steps)
    sent, missing = len(commands.between(began, ended - 0.5)), len(commands.missing(began, ended - 0.5))
    print(f"{missing} of {sent} commands never came")
    assert missing == sent
    return good > 2


main(play)

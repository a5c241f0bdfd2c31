#!/usr/bin/env python3
"""Every path takes 100 ms, so that no message gets through either way, and the status says `down`. Those seconds
must count as unavailable.
In the control the paths are cut."""

from rig import CONTROL, Links, Site, main, now, sleep


def play():
    links = Links()
    site = Site(links).start()
    flows = site.video(), site.commands()
    sleep(3), links.set(**(dict(loss=1) if CONTROL else dict(delay=100))), sleep(2)
    began, before = now(), site.peer()["seconds"]
    sleep(15)
    counted = {key: round(value - before[key], 1) for key, value in site.peer()["seconds"].items()}
    assert all(it.missing(began, began + 14) == it.between(began, began + 14) for it in flows)
    print(site.row(), "\nno message came. The centre's seconds:", counted)
    return counted["unavailable"] < 10


main(play)

#!/usr/bin/env python3
"""Removing another console from a list like the manual's, which has no `number`s, ends the controller's epoch and
moves the crane.

The list is north, south, east, and south has the crane. North is removed: the crane is reloaded, then east, and 4 s
later south.
With --control each entry has its `number`.
"""

import signal

from rig import CONTROL, Command, Site, main, now, sleep


def play():
    site = Site(["north", "south", "east"], numbers=CONTROL)
    site.more["crane"] = "takeover_after = '2s'"
    site.start_all("south")
    site.kill("north", signal.SIGTERM)
    site.list.remove("north")
    began = now()
    site.write("crane-1")
    reload = Command(["reload", str(site.processes["crane-1"].pid)]).wait()
    print("the crane's reload:", reload)
    if reload.ok:
        site.reload("east")
        sleep(4)
        site.reload("south")
    sleep(2)
    ended = sum(1 for at, it in site.epochs[1] if at > began and it == "ended")
    times = [began] + [at for at, *_ in site.got[1] if at > began]
    gap = max((b - a for a, b in zip(times, times[1:])), default=now() - began)
    print(f"{ended} epochs ended, no command came for {gap:.2f} s, and the crane now obeys {site.obeys() or 'nobody'}")
    return ["a reload that only removed a console ended an epoch"] * bool(ended) + [
        "south kept its key and its name, and lost the crane"
    ] * (site.obeys() != {"south"})


main(play)

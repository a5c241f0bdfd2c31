#!/usr/bin/env python3
"""A crane's host restarts again and again: it is dead for 22 s, and then works for 16. With the shipped alerts and
the manual's scrapes, some
alert must fire within three minutes. In the control it stays dead."""

import signal

from rig import CONTROL, Links, Prometheus, Site, main, now, sleep


def play():
    site = Site(Links()).start()
    video, commands = site.video(), site.commands()
    prometheus, began = Prometheus(site.ports), now()
    for _ in range(1 if CONTROL else 5):
        site.stop("crane-1", signal.SIGKILL), sleep(70 if CONTROL else 22), site.start("crane-1"), sleep(16)
    for name, flow in ("video", video), ("commands", commands):
        print(f"{name}: {len(flow.missing(began, now() - 1))} of {len(flow.between(began, now() - 1))} never came")
    print(site.row(), "\nalerts that ever fired:", prometheus.fired())
    return not prometheus.fired()


main(play)

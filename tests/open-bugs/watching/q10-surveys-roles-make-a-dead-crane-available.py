#!/usr/bin/env python3
"""Two cranes are set up with the roles that `hawser survey` prints. One is dead all the time. The service level must
have that crane, under its
name, as unavailable. The control makes the centre the initiator, as `hawser fleet` does. It takes up to five
minutes: the rules run every four."""

import signal
import time

from rig import CONTROL, Links, Prometheus, Site, main, sleep


def play():
    links = Links()
    initiator = "crane" if not CONTROL and "crane, the initiator" in links.survey(12)[0] else "centre"
    site = Site(links, cranes=2, initiator=initiator).start()
    site.video(), site.commands()
    prometheus = Prometheus(site.ports)
    site.stop("crane-2", signal.SIGKILL)
    killed = time.time()
    sleep(60)
    while time.time() < killed + 310 and not prometheus.query(
        f"timestamp(peer:hawser_crane_available:ratio4m) > {killed + 60}"
    ):
        sleep(2)
    levels = {
        it["metric"].get("peer"): float(it["value"][1])
        for it in prometheus.query("peer:hawser_crane_available:ratio4m")
    }
    print("crane-2 is dead. The available share of each peer:", levels)
    return levels.get("crane-2", 1) > 0.5


main(play)

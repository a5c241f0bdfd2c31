#!/usr/bin/env python3
"""With the manual's Prometheus, all paths are cut for 11 s between the last scrape that one evaluation of the
service level sees and the first that
the next sees. The crane must not then be 100% available. In the control the cut is a minute later. It takes up to 13
minutes."""

import time

from rig import CONTROL, Links, Prometheus, Site, main, sleep, until

LEVEL = "peer:hawser_crane_available:ratio4m"


def play():
    links = Links()
    site = Site(links).start()
    site.video(rate=50), site.commands(rate=20)
    prometheus = Prometheus({"centre": 9700})

    def samples(name):
        return [(at, float(value)) for it in prometheus.query(f"{name}[1h]") for at, value in it["values"]]

    evaluated, scraped = until(lambda: sleep(1) or samples(LEVEL), 300)[-1][0], samples("up")[-1][0]
    evaluated += 240
    scraped += (evaluated - scraped) // 15 * 15 + (60 if CONTROL else 0)
    sleep(scraped + 1 - time.time()), links.set(loss=1), sleep(11), links.set(loss=0)
    sleep(evaluated + 245 - time.time())
    levels, counted = [value for _, value in samples(LEVEL)], site.peer()["seconds"]["unavailable"]
    print(f"the centre counted {counted:.1f} s as unavailable. The rule's values: {levels}")
    assert counted > 9
    return min(levels) > 0.999


main(play)

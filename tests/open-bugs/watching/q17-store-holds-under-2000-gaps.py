#!/usr/bin/env python3
"""30 cranes with eight paths have a gap of 300 ms every 1.5 s. Once there have been 2,000, the store must always
hold that many. The control has three paths."""

import glob
import importlib
import os
import re

from rig import CONTROL, Links, main, sleep

other = importlib.import_module("q12-short-gaps-push-out-a-long-one")
other.CRANES = 30


def play():
    links = Links({f"radio-{n}": (25, 1000) for n in range(3 if CONTROL else 8)})
    site, held, last = other.many(links, 5), [], 0
    for _ in range(130):
        links.set(loss=1), sleep(0.3), links.set(loss=0), sleep(1.15)
        logged = sum(it["gap_ms"] >= 100 for it in site.log("centre", "incident"))
        size = sum(map(os.path.getsize, glob.glob("centre.state/incidents/*")))
        if logged > 2100 and (not held or size < last):
            held.append(
                sum(
                    len(
                        re.findall(
                            r"\d{3} ms", site.explain("centre", f"crane-{n}", "--at", minute, "--report", "page.html")
                        )
                    )
                    for minute in {it["began"][:16] + "Z" for it in site.log("centre", "incident")}
                    for n in range(1, 31)
                )
            )
            print(f"{logged} long gaps were logged. `hawser explain` lists {held[-1]}, from {size >> 20} MiB")
        last = size
    return min(held) < 2000


main(play)

#!/usr/bin/env python3
"""Four connections send bursts to a thread that is about 60% busy, so that some move to the idle threads.

Moves are off by default, so this turns them on. The path is clean, so nothing may be lost.
The receiver is started 20 times, to get more moves.
The control has one thread, which carries the same load alone. Set RATE so that it takes 55 to 75% of a core.
"""

import os
import signal

from rig import CONTROL, Site, centre, main, now, sleep


def play():
    os.environ["HAWSER_LOG"] = "hawser::runtime::placement=debug"
    os.environ.setdefault("HAWSER_SPREAD_LOAD", "1")
    site = Site()
    centre(site, cranes=4, deadline=100)
    site.files["a"]["threads"] = 1 if CONTROL else 4
    site.start()
    site.wait_for_epochs()
    rounds = []
    for _ in range(20):
        for stream in site.streams:
            stream.send(2000, 100)
        sleep(0.3)
        site.lag()
        began = now()
        for stream in site.streams:
            stream.send(int(os.environ.get("RATE", 120_000)) / 4, (4, 200), burst=500)
        sleep(1.6)
        site.quiet()
        rounds.append((began + 0.2, now(), site.lag()))
        sleep(0.2)
        site.stop("a", signal.SIGTERM)
        site.start("a")
        sleep(0.4)
    faults, bad = site.judge(), 0
    moves = [it["time_ns"] / 1e9 for it in site.lines("a", "trace") if "moved" in it["message"]]
    calm = [(since, until) for since, until, lag in rounds if lag < 30]
    for since, until in calm:
        for stream in site.streams:
            if lost := [stream.sent[it] for it in stream.lost_at if since <= stream.sent[it] < until]:
                bad += 1
                gap = min((abs(it - min(lost)) for it in moves), default=float("inf"))
                print(f"{stream.name} lost {len(lost)} messages, {gap * 1e3:.0f} ms from a move")
    print(f"{bad} gaps in {len(calm)} rounds without a stall; {len(moves)} moves", *faults)
    assert bad or (len(calm) >= 10 and (CONTROL or len(moves) >= 10)), "too many stalls, or too few moves"
    return faults or bad


main(play)

#!/usr/bin/env python3
"""A crane's 1400 messages a second grow from 1 to 60 kB for 4 s, which overloads its centre's thread. Then they have 1 kB again, as before.
Every stream must be whole within 500 ms. With --control the load goes in the other way: the same bytes, in fewer messages of 60 kB."""

import os
import time

import rig
from rig import S, Stream, now

AFTER = int(os.environ.get("AFTER", 6))


def play():
    rig.spare_a_core()
    streams = {"video": Stream("crane", (1200, 1200)), "scans": Stream("crane", (1000, 1000))}
    with (
        rig.Port({"north-1": [1, 2, 3, 4]}, streams=streams, relays=1, threads=1, pools=rig.LOOPBACK) as port,
        rig.SlowHost(port, 4),
    ):
        port.up()
        port.load(
            lambda stream, n: (3000, 8) if stream == "video" and n < 4 else 1400 if (stream, n) == ("scans", 4) else 0
        )
        began = now()
        time.sleep(2)
        port.resize("scans", 4, 60000)
        time.sleep(4)
        port.load(lambda *key: 1400 / 60 if key == ("scans", 4) else None) if rig.CONTROL else port.resize(
            "scans", 4, 1000
        )
        port.scrape("north-1")
        gone = now()
        time.sleep(AFTER)
        port.scrape("north-1")
        record = port.finish(1)
    flow = record.flows.index(("scans", 4, "crane-0004"))
    before, during, after = (
        rig.timeline(record, flow, *it)
        for it in ((began, began + 2 * S), (began + 2 * S, gone), (gone, gone + AFTER * S))
    )
    print("missed in each half second, %: before", before, "in the overload", during, "afterwards", after)
    print(
        f"afterwards the centre used {(record.scrapes[1]['cpu'] - record.scrapes[0]['cpu']) / AFTER:.0%} of a core, and could have 20%"
    )
    assert max(before) < 5 and during[-1] > 90, "the stream was not whole before, or was not paused"
    return min(after[1:4]) > 90


rig.main(play)

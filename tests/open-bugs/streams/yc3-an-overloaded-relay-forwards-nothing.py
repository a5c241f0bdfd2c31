#!/usr/bin/env python3
"""A slow relay gets about twice the video that it can forward, from six cranes. It must refuse some, keep others whole, and refuse commands last.
With --control the video fits. CRANES sets their number, and LOAD the messages a second of all. The relay gets a twelfth of a core, beside one busy program.
After 1.5 s, THEN is the new load, and the relay stands still for STALL seconds."""

import os
import re
import signal
import subprocess
import time

import rig
from rig import S, Stream, now

CRANES, LOAD = int(os.environ.get("CRANES", 6)), int(os.environ.get("LOAD", 15000 if rig.CONTROL else 40000))


def play():
    rig.spare_a_core()
    streams = {"video": Stream("crane", (1200, 1200)), "commands": rig.STREAMS["commands"]}
    with rig.Port(
        {"north-1": list(range(1, CRANES + 1))},
        streams=streams,
        relays=1,
        threads=1,
        pools={"fibre": (1, 8, 6, 400, 0, 1)},
    ) as port:
        on_its_core = ["taskset", "-c", str(rig.CORES[0])]
        port.prefixes["fibre-1"] = [*on_its_core, "nice", "-n", "11"]
        port.up()
        busy = subprocess.Popen([*on_its_core, "timeout", "30", "sh", "-c", "while :; do :; done"])
        port.load(lambda stream, _: 50 if stream == "commands" else 1200 / CRANES)
        time.sleep(2)
        port.load(lambda stream, _: (LOAD / CRANES, 8) if stream == "video" else None)
        began = now()
        time.sleep(1.5)
        if "THEN" in os.environ:
            port.load(lambda stream, _: (int(os.environ["THEN"]) / CRANES, 8) if stream == "video" else None)
        stall = float(os.environ.get("STALL", 0))
        if stall:
            port.send(signal.SIGSTOP, "fibre-1"), time.sleep(stall), port.send(signal.SIGCONT, "fibre-1")
        time.sleep(1.5 - stall), port.scrape("fibre-1"), time.sleep(4), port.scrape("fibre-1")
        busy.terminate(), busy.wait()
        record = port.finish(1.5)
    first, last = (it["series"] for it in record.scrapes[:2])
    print(
        "the relay, from 3 s on:",
        {
            re.sub(r"hawser_|dropped_datagrams_total", "", key): int(value - first.get(key, 0))
            for key, value in last.items()
            if re.search("dropped|forwarded", key) and value > first.get(key, 0)
        },
    )
    missed = {}
    for stream in streams:
        lines = [
            rig.timeline(record, flow, began - S, began + 7 * S, S)
            for flow, where in enumerate(record.flows)
            if where[0] == stream
        ]
        missed[stream] = [min(it) for it in zip(*lines)]
        print(
            f"{stream} missed by the best crane in each second, from 1 s before, %:",
            missed[stream],
            "and in the mean:",
            [sum(it) // CRANES for it in zip(*lines)],
        )
    assert missed["commands"][0] < 5, "the relay was too slow even before"
    return min(missed["commands"][3:]) > 50 and min(missed["video"][3:]) > 50


rig.main(play)

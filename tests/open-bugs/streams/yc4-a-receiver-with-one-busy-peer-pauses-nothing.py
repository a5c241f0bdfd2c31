#!/usr/bin/env python3
"""One crane sends six cameras, which together are about four times what its slow centre can take. The centre must pause some and keep the first whole, and the commands too.
The bug shows if, in one of four such spells, even the second and third second lose 80% of every camera and half of the status, which has high priority.
With --control the cameras fit. The centre gets a twelfth of a core, beside one busy program."""

import os
import subprocess
import time

import rig
from rig import S, Stream, now

LOAD, NICE = int(os.environ.get("LOAD", 3000 if rig.CONTROL else 24000)), os.environ.get("NICE", "11")


def play():
    rig.spare_a_core()
    streams = {
        **{f"camera{n}": Stream("crane", (1200, 1200)) for n in range(6)},
        "commands": rig.STREAMS["commands"],
        "status": Stream("crane", (100, 100), 'priority = "high"'),
    }
    with rig.Port(
        {"north-1": [1]}, streams=streams, relays=1, threads=1, pools={"fibre": (1, 8, 6, 900, 0, 1)}
    ) as port:
        on_its_core = ["taskset", "-c", str(rig.CORES[0])]
        port.prefixes["north-1"] = [*on_its_core, "nice", "-n", NICE]
        port.up()
        busy = subprocess.Popen([*on_its_core, "timeout", "40", "sh", "-c", "while :; do :; done"])
        spells = []
        for _ in range(4):
            port.load(lambda *_: (50, 1))
            time.sleep(2.5)
            port.load(lambda stream, _: (LOAD / 6, 8) if stream.startswith("camera") else None)
            spells.append(now())
            time.sleep(3)
        busy.terminate(), busy.wait()
        record = port.finish(1)
    shown = 0
    for began in spells:
        missed = {
            where[0]: rig.timeline(record, flow, began - S, began + 3 * S, S) for flow, where in enumerate(record.flows)
        }
        best = [min(it) for it in zip(*(line for name, line in missed.items() if name.startswith("camera")))]
        # The crane logs what it only numbers, at the latest 250 ms afterwards.
        paused = [
            (line["time_ns"] - began) / S
            for line in record.lines(began, began + 3 * S, "shed")
            if line["host"] == "crane-0001" and line["shed"] > 300
        ]
        print(
            "missed in each second, from 1 s before, %: best camera",
            best,
            "status",
            missed["status"],
            "commands",
            missed["commands"],
            "; the crane first sheds",
            f"after {min(paused):.1f} s" if paused else "never",
        )
        shown += missed["status"][0] < 10 and min(best[2:]) > 80 and min(missed["status"][2:]) > 50
    return shown > 0


rig.main(play)

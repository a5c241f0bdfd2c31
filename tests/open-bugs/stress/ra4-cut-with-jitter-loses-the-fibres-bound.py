#!/usr/bin/env python3
"""16 connections with no claim (as `init` and `fleet` write them). The radios have JITTER ms of jitter and lose 5%.
The fibre is cut for 12 s.
Its last sample should loosen by only 0.2 ms a second (clocks.md, A long cut). With --control the radios have no
jitter."""

import collections
import os
import struct
from pathlib import Path

from rig import CONTROL, Site, main, missed, now, sleep


def play():
    site, jitter = Site(int(os.environ.get("SEED", 1))), 0 if CONTROL else float(os.environ.get("JITTER", 8))
    cranes = [site.connection(id) for id in range(1, 17)]
    for it in cranes:
        for near in dict(delay=8), *(dict(delay=delay, jitter=jitter, loss=0.05, burst=3) for delay in (25, 40)):
            it.path(near=near, rate="30Mbit/s")
        it.stream(60)
    site.start()
    site.wait_for_epochs()
    for it in site.streams:
        it.send(300, 300)
    sleep(float(os.environ.get("WARM", 3)))
    site.lag()
    began = now()
    for it in cranes:
        it.wires[0][0].set(cut=1)
    sleep(12)
    site.quiet()
    sleep(1.2)
    lag, faults, over = site.lag(), site.judge(), collections.defaultdict(dict)
    data = Path("record").read_bytes()
    for kind, id, at, _, _, valid, _, index in struct.iter_unpack("iiqQQQii", data[: len(data) // 48 * 48]):
        if kind == 1 and at / 1e9 > began:
            over[id][int(at / 1e9 - began)] = round((site.streams[id].sent[index] + 0.06 - valid / 1e9) * 1000)
    fallen = [it for it in site.streams if max(over[it.id].values()) > 20]
    for it in fallen[:3]:
        print(f"  {it.name}: ms by which the age is overstated, each second:", *over[it.id].values())
    for name, group in ("lost the bound", fallen), ("kept it", [it for it in site.streams if it not in fallen]):
        print(
            f"{len(group)} {name}: lost {sum(missed(it, began)[0] for it in group)} and named late {sum(len(it.late & it.age.keys()) for it in group)} of {sum(missed(it, began)[1] for it in group)}"
        )
    print(f"the rig stalled {lag:.0f} ms", *faults)
    return faults or fallen


main(play)

#!/usr/bin/env python3
"""One program reads all 8 streams of each of 250 cranes. The centre's service restarts, and must deliver again
within 2 s.

--control: each crane has only the one stream that carries the traffic.
"""

import time

from rig import CONTROL, App, Service, main, need, stream, write_many


def play():
    streams = [stream(f"s{number}") for number in range(1 if CONTROL else 8)]
    write_many("crane", "north", 250, send=streams, top="threads = 1")
    write_many("north", "crane", 250, receive=streams, top="threads = 1")
    _crane, north = Service("crane"), Service("north")
    reader, sender = App("read", "north.sock", 250, "s0"), App("send", "crane.sock", 250, "s0", 50, 100)
    time.sleep(5)
    north.kill()
    began = time.monotonic()
    north = Service("north")
    time.sleep(8)
    sender.kill(), reader.kill()
    first = {}
    for at, _, _, sent, peer, kind in reader.rows():
        if kind == 1 and sent / 1e9 > began:
            first.setdefault(peer, at / 1e9 - began)
    epochs = max(it["time_ns"] / 1e9 - began for it in north.log("new_epoch"))
    need(len(first) == 250 and epochs < 1.5, "the machine is too slow")
    need(not any("overloaded" in str(it) for it in north.log("alarm")), "the service is overloaded")
    slow = sum(it > 2 for it in first.values())
    print(
        f"all epochs had begun after {epochs:.2f} s. The program had every crane after {max(first.values()):.2f} s, and {slow} of them after over 2 s"
    )
    return slow > 0


main(play)

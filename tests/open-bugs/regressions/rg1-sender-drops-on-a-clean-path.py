#!/usr/bin/env python3
"""Video at half of the rate of one clean path loses messages, which the sender never sends.

It plays 20 starts of 2 s. With --control the path's `rate` is 100 Mbit/s, in place of 40.
"""

import sys

from rig import (
    Process,
    Sink,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    hawser,
    listening,
    play,
    until,
    verdict,
    write,
)

RELAY = "10.102.0.2:7400"
RATE = "100Mbit/s" if "--control" in sys.argv else "40Mbit/s"


def route(role):
    return {
        "rate": RATE,
        "relays": [RELAY],
        "token": hawser("token", "pool.secret", "--id", 1, "--role", role, "--rate", "200Mbit/s"),
    }


sink, shares = Sink(centre), []
for _ in range(20):
    relay = Process(
        centre,
        write("relay.toml", listen=RELAY, secrets=[{"file": "pool.secret"}], threads=1, metrics="127.0.0.1:9750"),
        "relay",
    )
    far = Process(centre, centre_file([listening(1, listen=None, **route("responder"))]))
    near = Process(crane, crane_file([calling(1, connect=None, **route("initiator"))]))
    assert until(lambda: near.events("new_epoch"))
    shares.append(sink.missed(play(crane, 2, pps=2000, burst=33)))
    for process in (near, far, relay):
        process.stop()
        process.child.wait()
bad = sum(share > 0.1 for share in shares)
verdict(not bad, f"{bad} of {len(shares)} starts missed over 0.1%, and the worst {max(shares):.1f}%")

#!/usr/bin/env python3
"""The centre's tunnel has an address in each of two networks, and the crane is in the second. A program at the
centre must reach it.
In the control the crane's network comes first in `addresses`. It uses field/rig.py, unchanged."""

from rig import (
    CONTROL,
    Process,
    Sink,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    flows,
    listening,
    need,
    play,
    sleep,
    verdict,
)

addresses = ["10.88.0.1/16", "10.89.0.1/16"][:: -1 if CONTROL else 1]
Process(centre, centre_file([listening(0)], top={"tunnel": {"addresses": addresses}}, allowed=["10.89.0.2"]))
far = Process(crane, crane_file([calling(0)], top={"tunnel": {"addresses": ["10.89.0.2/16"]}}, allowed=["10.89.0.1"]))
need(flows(Sink(centre)), "the ends have not connected")
plc = Sink(crane, ("10.89.0.2", 502))
sleep(0.5)
missed = plc.missed(play(centre, 1, 100, 100, ("10.89.0.2", 502)))
print(centre.sh("ip route get 10.89.0.2").split("\n")[0], far.complaints())
verdict(missed < 50, f"{missed} of 100 datagrams have not reached the crane")

#!/usr/bin/env python3
"""A camera's gateway is an IPv6 group on an interface that is not there yet. The service must start, and carry its
other stream.
In the control the interface is there."""

import subprocess

from rig import (
    CONTROL,
    HAWSER,
    Process,
    Sink,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    flows,
    listening,
    spawn,
    verdict,
)

if CONTROL:
    crane.sh("ip link add name cam0 index 19 type bridge; ip link set cam0 up")
sink = Sink(centre)
Process(
    centre,
    centre_file(
        [listening(0)],
        receive=[dict(name="status", gateway="127.0.0.1:7400"), dict(name="video", gateway="127.0.0.1:7402")],
    ),
)
file = crane_file(
    [calling(0)], send=[dict(name="status", gateway="127.0.0.1:7300"), dict(name="video", gateway="[ff15::1%19]:7302")]
)
near = spawn([*crane.prefix, HAWSER, "endpoint", file], stdout=subprocess.DEVNULL)
works = flows(sink, 4)
verdict(works, f"the other stream {'flows' if works else 'does not flow'}, and the service's status is {near.poll()}")

#!/usr/bin/env python3
""" "`hawser fleet` warns whenever a port at a centre passes to another crane."

`centre_rtcp_gateway_base` rises by one step, so crane 2's port for RTCP becomes crane 1's. With --control
`centre_gateway_base` does.
"""

from rig import CONTROL, TOP, fleet, pool, verdict, warnings


def inventory(video, rtcp):
    return (
        TOP
        + 'centre.north.hosts.north-1 = "1-2"\n'
        + pool("fibre")
        + f"""
[[stream]]
name = "video"
from = "crane"
rtp = true
crane_gateway = "127.0.0.1:5000"
crane_rtcp_gateway = "127.0.0.1:5005"
centre_gateway_base = "127.0.0.1:{video}"
centre_rtcp_gateway_base = "127.0.0.1:{rtcp}"
"""
    )


assert fleet(inventory(8000, 12000)).code == 0
run = fleet(inventory(8002, 12000) if CONTROL else inventory(8000, 12002))
verdict(bool(run.code or warnings(run)), f"a port of crane 2 passes to crane 1, and the run says: {run.said}")

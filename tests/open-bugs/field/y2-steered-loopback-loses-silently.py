#!/usr/bin/env python3
"""The centre spreads received packets over its cores (RPS), also on loopback, as `net.core.rps_default_mask` or a
tuning script makes it do.
Its application is away for three seconds, and each message must be delivered or named as lost. In the control there
is no RPS."""

import os
import signal

from rig import (
    CONTROL,
    Process,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    listening,
    need,
    play,
    sleep,
    until,
    verdict,
)

cores = os.sched_getaffinity(0)
need(len(cores) > 1, "it needs two cores")
if not CONTROL:
    mask = sum(1 << it for it in cores)
    words = ",".join(f"{mask >> shift & 0xFFFFFFFF:x}" for shift in range(max(cores) // 32 * 32, -1, -32))
    centre.sh(f"echo {words} >/sys/class/net/lo/queues/rx-0/rps_cpus")
# A flow's hash picks its core, so there are several streams. The service stays on one core.
ports = range(8)


def streams(base):
    return [dict(name=f"video-{it}", gateway=f"127.0.0.1:{base + it}") for it in ports]


far = Process(centre, centre_file([listening(0)], receive=streams(7400)), prefix=["taskset", "-c", str(min(cores))])
near = Process(crane, crane_file([calling(0)], send=streams(7500)))
need(until(lambda: len(near.events("new_epoch")) == len(ports)), "no epochs")
sent = sum(len(play(crane, 0.4, to=("127.0.0.1", 7500 + it))) for it in ports)
sleep(1.5)
far.stop(signal.SIGTERM)
sleep(0.3)
lost = sum(it["count"] for it in far.events("lost"))
confirmed = sum(it["confirmed"] for it in near.events("epoch_ended"))
verdict(
    lost == sent,
    f"nothing listened for {sent} messages; {lost} were named as lost, and {confirmed} were confirmed to the sender",
)

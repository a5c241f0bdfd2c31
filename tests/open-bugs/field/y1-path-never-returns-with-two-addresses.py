#!/usr/bin/env python3
"""The centre's name has an IPv4 and an IPv6 address, and the link carries only IPv4. After each blackout, delivery
must resume within 500 ms.
In the control the name has only the IPv4 address."""

from rig import (
    CONTROL,
    Process,
    Sink,
    background,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    delay,
    flows,
    listening,
    names,
    need,
    now,
    play,
    router,
    sleep,
    verdict,
)

names({"centre.test": "10.101.0.2" if CONTROL else "10.101.0.2 fd00:101::2"})
NO_IPV6 = "meta nfproto ipv6 drop"
router.firewall("forward", NO_IPV6)
delay(0, 8)
sink = Sink(centre)
far = Process(centre, centre_file([listening(0, listen="[::]:7310")]))
near = Process(crane, crane_file([calling(0, connect="centre.test:7310")]))
need(flows(sink), "nothing arrives at first")
background(lambda: play(crane, 200))
for seconds in 1, 2, 2.5, 3.5, 5:
    sleep(2)
    router.firewall("forward", "drop")
    sleep(seconds)
    router.firewall("forward", NO_IPV6)
    wait = sink.resumes(now(), 40)
    if wait > 0.5:
        print(*near.complaints(), sep="\n")
        verdict(False, f"after a blackout of {seconds} s, nothing came for {wait:.1f} s")
verdict(True, "each return took under 500 ms")

#!/usr/bin/env python3
"""The crane's kernel or network card spoils each run of datagrams that is sent with segmentation offload, and gives no error.
Single datagrams pass. The router stands for that: it drops each run that reaches it whole. Within 8 s the video must flow
again, or an `obstacle` line must say what is wrong. In the control the same rule is there, and the kernel cuts the runs first."""

from rig import (
    CONTROL,
    LINKS,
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
    router,
    verdict,
)

for link in [] if CONTROL else LINKS:
    crane.sh(f"ip link set {link} gso_max_segs 65535")
sink, far = Sink(centre), Process(centre, centre_file([listening(it) for it in range(3)]))
near = Process(crane, crane_file([calling(it) for it in range(3)]))
need(flows(sink), "nothing arrives at first")
router.firewall("prerouting", "meta length > 1500 drop")
play(crane, 8, pps=900, burst=30, size=1200)
sent = play(crane, 4, pps=900, burst=30, size=1200)
missed, words = sink.missed(sent), [it["message"] for end in (far, near) for it in end.events("obstacle")]
verdict(
    missed < len(sent) / 20 or bool(words),
    f"after 8 s, {missed} of {len(sent)} messages did not arrive; the obstacles: {words}",
)

#!/usr/bin/env python3
"""A hop is two links in turn, and one of them drops what is ECN-capable. Nothing else is lost, so the hop must do
without ECN.
In the control both links drop it."""

from rig import (
    CONTROL,
    Process,
    Sink,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    delay,
    listening,
    need,
    play,
    until,
    verdict,
)

delay(0, 8)
centre.firewall("prerouting", f"ip ecn != not-ect {'' if CONTROL else 'numgen inc mod 2 == 1'} drop")
sink = Sink(centre)
Process(centre, centre_file([listening(0)]))
near = Process(crane, crane_file([calling(0)]))
need(until(lambda: near.events("new_epoch")), "no epoch")
play(crane, 5, pps=1000, size=1200)
sent = play(crane, 10, pps=1000, size=1200)
missed = sink.missed(sent)
verdict(missed < len(sent) / 100, f"{missed} of {len(sent)} messages missed, from 5 to 15 s after the start")

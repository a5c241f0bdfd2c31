#!/usr/bin/env python3
"""A path's `interface` is an `altname` that `ip link` lists. The path must work, or the operator must be told the
name to use.
In the control the file has the first name."""

from rig import CONTROL, Process, Sink, calling, centre, centre_file, crane, crane_file, delay, listening, play, verdict

crane.sh("ip link property add dev fib0 altname enp0s31f6")
delay(0, 25)
file = crane_file([calling(0, interface="fib0" if CONTROL else "enp0s31f6")])
if not CONTROL and "fib0" in crane.hawser("check", file).stdout:
    verdict(True, "`check` gives the first name")
sink = Sink(centre)
Process(centre, centre_file([listening(0)]))
near = Process(crane, file)
play(crane, 2)
sent = play(crane, 5)
missed = sink.missed(sent)
print(*near.complaints(), sep="\n")
verdict(missed < len(sent) / 100, f"{missed} of {len(sent)} messages missed")

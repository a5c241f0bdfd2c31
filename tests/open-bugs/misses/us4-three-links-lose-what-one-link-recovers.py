#!/usr/bin/env python3
"""With a deadline of 2 s, three modems lose messages in a blackout of 0.5 s. One of those modems alone loses none.

The stream has 3.8 Mbit/s, and each link has 20 and loses 1%. With no loss, three links recover too.
`hawser lab` shows the same on real processes. With --control there is only the first link.
"""

import sys

from simulator import simulate

scenario = 'about = "A vehicle passes under a bridge."\nseed = 1\nseconds = 40\ndeadline_ms = 2000\n'
scenario += 'streams = [{ count = 1, traffic = "steady", pps = 400, bytes = 1200 }]\n'
for n in [1] if "--control" in sys.argv else [1, 2, 3]:
    scenario += f"""
[[paths]]
name = "modem{n}"
rate_mbit = 20
queue_ms = 200
near = {{ delay_ms = {15 + 10 * n}, jitter_ms = 5, loss = 0.01, burst_ms = 10 }}
far = {{ delay_ms = 2 }}

[[faults]]
do = "cut"
path = "modem{n}"
hop = "near"
at_s = 10
for_s = 0.5
every_s = 10
"""
missed = 0
for seed in 1, 2, 3:
    report = simulate("--seed", seed, scenario=scenario)
    print(f"seed {seed}: {report['missed']} of {report['sent']} missed, longest gap {report['longest_gap_ms']:.0f} ms")
    missed += report["missed"]
sys.exit(bool(missed))

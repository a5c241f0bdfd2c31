#!/usr/bin/env python3
"""With the fibre cut and bursts of 20 packets, commands miss over twice as often as in 0.3.0, which misses 26 on these seeds.

With --control the fibre stays up."""

import sys

from simulator import simulate

BURSTS = 'loss = 0.05, burst_packets = 20, burst_shape = "fixed"'
PATHS = [("fibre", 45, 2, 6, 0, "loss = 0.0001"), ("5g", 40, 5, 20, 2, BURSTS), ("microwave", 30, 10, 30, 1, BURSTS)]

scenario = 'about = "Commands in bursts of loss."\nseed = 1\nseconds = 300\ndeadline_ms = 60\n'
scenario += 'streams = [{ count = 8, traffic = "steady", pps = 100, bytes = 64 }]\n'
scenario += '[[faults]]\ndo = "cut"\npath = "fibre"\nat_s = 3\n' * ("--control" not in sys.argv)
for name, rate, near, far, jitter, loss in PATHS:
    scenario += f"""
[[paths]]
name = "{name}"
rate_mbit = {rate}
near = {{ delay_ms = {near} }}
far = {{ delay_ms = {far}, jitter_ms = {jitter} }}

[[faults]]
do = "degrade"
path = "{name}"
at_s = 0
set = {{ {loss} }}
"""
missed = sum(simulate("--seed", seed, scenario=scenario)["missed"] for seed in (1, 2, 3))
print(f"{missed} of 720,000 commands missed")
sys.exit(missed > 2 * 26)

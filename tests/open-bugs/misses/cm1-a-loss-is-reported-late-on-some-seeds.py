#!/usr/bin/env python3
"""One of the eight files reports a loss over 100 ms after its deadline, on some seeds. With --control it has its own seed."""

import os
import sys

from simulator import simulate

FILE = f"{os.environ.get('PROJECT', '.')}/crates/hawser-sim/tests/reported/swarm/seed-30040390.toml"

runs = [[]] if "--control" in sys.argv else [["--seed", seed] for seed in range(1, 51)]
late = sum(any("not reported within" in it for it in simulate(FILE, *words)["failures"]) for words in runs)
print(f"{late} of {len(runs)} seeds reported a loss late")
sys.exit(bool(late))

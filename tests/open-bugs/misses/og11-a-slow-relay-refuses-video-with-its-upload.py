#!/usr/bin/env python3
"""Three connections with uploads share two very slow relays. Fewer messages are in time than the 386 of 73dcd05f.

It has no control, so --control plays nothing."""

import sys

from simulator import simulate

if "--control" not in sys.argv:
    report = simulate("--swarm", 1, "--seed", 920515)
    print(f"{report['on_time']} of {report['sent']} messages were in time")
    sys.exit(report["on_time"] < 386)

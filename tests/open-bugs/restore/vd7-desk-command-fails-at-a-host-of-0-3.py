#!/usr/bin/env python3
"""The package restarts nothing, so a host still runs 0.3 ($HAWSER_0_3) beside the new `hawser`. `hawser desk` must
still assign its desks, as `take`, `release` and `drain` still work. With --control the host runs $HAWSER."""

import os

from rig import CONTROL, DESKS, HAWSER, TOP, crane, deploy, fleet, host, pool, sleep, verdict

old, north = os.environ["HAWSER_0_3"], host("north-1")
run = fleet(TOP + 'take_waiting = true\ncentre.north.hosts.north-1 = "1"\n' + pool("fibre") + DESKS, old)
assert run.code == 0, run.said
north.program = HAWSER if CONTROL else old
deploy(run.changes)
sleep(3)
north.program = HAWSER
done = north.hawser("desk", "control", "desk-0001", crane(1))
verdict(done.returncode == 0, (done.stdout + done.stderr).strip())

#!/usr/bin/env python3
"""A restored backup or a downgrade undoes no take, and the last command counts (CHANGELOG, handover.md).

The console releases a crane that is out of reach, and its state is saved. It later takes the crane, which works.
It then boots from the backup. With --downgrade there is no backup: $OLD_HAWSER (0.3) takes, and is upgraded again.
With --control the release is confirmed.
"""

import sys

from rig import CONTROL, HAWSER, OLD, STREAMS, TOP, crane, host, pool, roll_out, sh, sleep, until, usual_load, verdict

roll_out(TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS)
load, north, downgrades = usual_load(["north-1"], [1]), host("north-1"), "--downgrade" in sys.argv
assert until(lambda: load.hears(crane(1), 7301))
if not CONTROL:
    host(crane(1)).stop()
north.hawser("release", crane(1))
sh(f"tar -C {north.state} -cf backup.tar .")
if downgrades:
    north.program = OLD
    north.restart()
host(crane(1)).restart()
sleep(2)
north.must("take", crane(1))
assert until(lambda: load.hears(crane(1), 7301))
if not downgrades:
    north.power_off()
    sh(f"tar -C {north.state} -xf backup.tar")
north.program = HAWSER
north.restart()
sleep(3)
heard = load.hears(crane(1), 7301, 2)
verdict(bool(heard), f"the last command was a take, and the crane obeys {heard or 'nobody'}")

#!/usr/bin/env python3
""" "A downgrade keeps each release, and also needs a take."

A crane that lists its consoles has had its first start, and waits. It is downgraded. With --control it has been
taken once before.
"""

from rig import CONTROL, OLD, STREAMS, TOP, crane, host, pool, roll_out, sleep, switch_all, usual_load, verdict

roll_out(TOP + 'centre.north.hosts.north-1 = "1"\ncentre.south.standby.south-1 = "1"\n' + pool("fibre") + STREAMS)
load = usual_load(["north-1", "south-1"], [1])
assert not load.hears(crane(1), 7301, 3)
if CONTROL:
    host("south-1").must("take", crane(1))
    sleep(0.5)
switch_all(OLD)
obeyed = list(load.hears(crane(1), 7301))
verdict(not obeyed, f"after the downgrade and no take, the crane obeys {obeyed}")

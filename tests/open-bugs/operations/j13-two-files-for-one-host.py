#!/usr/bin/env python3
"""To give a crane a standby must not stop the standby's own cranes with no warning.

South-1 is to stand by for north's crane, and is written into north's `standby` table. With --control it is written
into south's.
"""

from rig import CONTROL, STREAMS, TOP, crane, deploy, fleet, pool, roll_out, sleep, usual_load, verdict, warnings


def inventory(more):
    return TOP + 'centre.north.hosts.north-1 = "1"\ncentre.south.hosts.south-1 = "2"\n' + more + pool("fibre") + STREAMS


roll_out(inventory(""))
load = usual_load(["north-1", "south-1"], [1, 2])
sleep(2)
assert set(load.hears(crane(2), 7301)) == {"south-1"}

run = fleet(inventory(f'centre.{"south" if CONTROL else "north"}.standby.south-1 = "1"\n'))
print("fleet:", run.code, run.said, run.changes)
if run.code or warnings(run):
    verdict(True, "the edit was refused, or drew a warning")
assert not deploy(run.changes)
sleep(3)
obeyed = list(load.hears(crane(2), 7301))
verdict(obeyed == ["south-1"], f"after a roll-out with no error, south-1's own crane obeys {obeyed}")

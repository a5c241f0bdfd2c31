#!/usr/bin/env python3
"""`hawser fleet` must not have the loop stop a host that is in the inventory.

The output is saved by tar. The centre `north` is then renamed, and that is rolled out. The copy is unpacked over the
output, to bring back a file that was deleted.
The next roll-out has no edit. With --control the copy is made after the renaming.
"""

from rig import CONTROL, STREAMS, TOP, crane, deploy, fleet, pool, roll_out, sh, sleep, until, usual_load, verdict


def inventory(centre):
    return TOP + f'centre.{centre}.hosts.north-1 = "1-2"\n' + pool("fibre") + STREAMS


def save():
    return sh("tar -cf backup.tar fleet")


roll_out(inventory("north"))
save()
roll_out(inventory("quay"))
if CONTROL:
    save()
load = usual_load(["north-1"], [1, 2])
assert until(lambda: load.hears(crane(1), 7301))

sh("rm fleet/fleet.key; tar -xf backup.tar")
run = fleet(inventory("quay"))
print(run)
if run.code == 0:
    deploy(run.changes)
sleep(2)
heard = [n for n in (1, 2) if load.hears(crane(n), 7301)]
verdict(heard == [1, 2], f"the run listed {run.changes}, and then {len(heard)} of 2 cranes get commands")

#!/usr/bin/env python3
"""A revocation that every host has in force must not come undone in silence.

The operator's folder, with the inventory and the output, is saved by tar. Crane 2 is then stolen and revoked, and a
new computer gets its number.
The folder is lost, and restored. The operator asks `hawser fleet status`, and gives its lines to the loop, as
fleet.md says.
With --control the copy is made after the revocation.
"""

from rig import (
    CONTROL,
    STREAMS,
    TOP,
    crane,
    deploy,
    fleet,
    fleet_status,
    host,
    pool,
    roll_out,
    sh,
    sleep,
    until,
    usual_load,
    verdict,
    warnings,
)

rest = 'centre.north.hosts.north-1 = "1-2"\n' + pool("fibre") + STREAMS


def save():
    return sh("tar -cf backup.tar inventory.toml fleet")


roll_out(TOP + rest)
save()
thief = host("thief-1")
thief.put(host(crane(2)).file)
host(crane(2)).power_off()
thief.start()
load = usual_load(["north-1"], [1, 2])
load.source("thief-1", 7303), load.sink("thief-1", 7301)


def is_in():
    return bool(load.hears("thief-1", 7301)) or "thief-1" in load.hears("north-1", 21002)


assert until(is_in)

roll_out(TOP + 'revoked_cranes = ["2"]\n' + rest)
sleep(3)
assert fleet_status().code == 0 and not is_in() and load.hears(crane(2), 7301)
if CONTROL:
    save()
# The new computer is switched off for the night.
host(crane(2)).power_off()

sh("rm -r inventory.toml fleet; tar -xf backup.tar")
running = [host("fibre-1"), host("north-1")]
said = [len(it.errors) for it in running]
run, status = fleet(open("inventory.toml").read()), fleet_status()
old = [it for it in status.changes if it[0] == "old"]
refused = deploy(run.changes + old)
told = (
    warnings(run)
    + warnings(status)
    + [line for it, count in zip(running, said) for line in it.errors[count:] if "revo" in line]
)
print(f"fleet: {run}\nstatus: {status}\nrefused: {refused}; warnings: {told}")
is_back = until(is_in, 8)
verdict(
    not is_back or bool(told),
    f"the stolen crane {'gets commands again' if is_back else 'stays out'}, with {len(told)} warnings",
)

#!/usr/bin/env python3
"""`hawser fleet` refuses to go on without its key, since "a new key would change every host's secrets". Another key
must not do that in silence.

A fleet's key is stolen, so the operator starts afresh with an empty --out, and deploys that. Later the key is lost,
and is restored from a backup, which still has the first one.
With --control the backup has the present key.
"""

from rig import (
    CONTROL,
    STREAMS,
    TOP,
    crane,
    deploy,
    fleet,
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

inventory = TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS
roll_out(inventory)
sh("cp fleet/fleet.key backup.key; mv fleet stolen")
roll_out(inventory)
if CONTROL:
    sh("cp fleet/fleet.key backup.key")
assert fleet(inventory + '[[exception]]\ncranes = "1"\ngeneration = 1\n', out="stolen").code == 0
host("thief-1").put("stolen/centres/north/north-1.toml")
host("thief-1").start()
load = usual_load(["north-1", "thief-1"], [1])
sleep(3)
assert list(load.hears(crane(1), 7301)) == ["north-1"]

sh("rm fleet/fleet.key")
print(fleet(inventory).said)
sh("cp backup.key fleet/fleet.key")
run = fleet(inventory)
print(run)
is_told = run.code != 0 or bool(warnings(run))
if not is_told:
    deploy(run.changes)
until(lambda: "thief-1" in load.hears(crane(1), 7301), 8)
obeyed = list(load.hears(crane(1), 7301))
verdict(
    is_told or not run.changes,
    f"with no edit the run rewrote {len(run.changes)} of 3 files, with {len(warnings(run))} warnings, and the crane obeys {obeyed}",
)

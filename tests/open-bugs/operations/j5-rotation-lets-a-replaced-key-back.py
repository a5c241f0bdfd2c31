#!/usr/bin/env python3
"""A key that was replaced because its host is not trusted must stay out when the fleet's keys are rotated later.

Crane 2 moves from west-1 to north-1 with `generation = 1` and `key_version = 1`, as docs/operations.md says. West-1
runs on, and raises
its own generation. Then the three steps of docs/fleet.md are added for all the cranes. With --control they leave
crane 2 out.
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
    now,
    roll_out,
    sleep,
    usual_load,
    verdict,
    warnings,
)

# With no relay, since at one its old token could cut the path. That is a known limit.
DIRECT = '[[pool]]\nname = "fibre"\nrate = "10Mbit/s"\ndirect = "10.10.0.{n}:7310"\n'


def inventory(centres, more=""):
    return TOP + centres + DIRECT + STREAMS + more


roll_out(inventory('centre.north.hosts.north-1 = "1"\ncentre.west.hosts.west-1 = "2"\n'))
load, west = usual_load(["north-1", "west-1"], [1, 2]), host("west-1")
sleep(1)

centres, moved = (
    'centre.north.hosts.north-1 = "1-2"\n',
    '[[exception]]\ncranes = "2"\ngeneration = 1\nkey_version = 1\n',
)
assert not deploy([it for it in fleet(inventory(centres, moved)).changes if "west" not in it[1]])
text = open(west.file).read().replace("\nid = 2\n", "\nid = 2\ngeneration = 9\n")
open(west.file, "w").write(text)
west.restart()
sleep(2)
assert set(load.hears(crane(2), 7301, 2)) == {"north-1"}

since = now()
for step in "also_accept_key_version = 1", "key_version = 1\nalso_accept_key_version = 0", "key_version = 1":
    run = fleet(inventory(centres, moved + f'[[exception]]\ncranes = "{"1" if CONTROL else "1-2"}"\n{step}\n'))
    print("fleet:", run.code, run.said)
    if run.code or warnings(run):
        verdict(True, "the step was refused, or drew a warning")
    assert not deploy(run.changes)
    sleep(6)
    assert fleet_status().code == 0
verdict(
    "west-1" not in load.heard(crane(2), 7301, since),
    f"after the last step, crane 2 obeys {list(load.hears(crane(2), 7301))}",
)

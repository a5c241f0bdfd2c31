#!/usr/bin/env python3
"""In the upgrade from 0.2.0, "a running crane keeps its controller".

The relay, the crane, the standby and the controller are restarted with the new program, 2 s apart. With --control
there is no `takeover_after`.
If the changelog's steps (in $PROJECT) come to name `takeover = false` or to remove `takeover_after`, that is done
first.
"""

import os
import re

from rig import (
    CONTROL,
    HAWSER,
    OLD,
    STREAMS,
    TOP,
    crane,
    deploy,
    fleet,
    host,
    host_of,
    pool,
    sleep,
    usual_load,
    verdict,
)

assert OLD, "set $OLD_HAWSER"
steps = (
    open(os.environ["PROJECT"] + "/CHANGELOG.md").read().split("### Upgrading from 0.2")[1].split("\n### ")[0]
    if "PROJECT" in os.environ
    else ""
)
is_told = re.search(r"takeover = false|takeover_after", steps)
takeover = "" if CONTROL or is_told else 'takeover_after = "500ms"\n'
inventory = (
    TOP + takeover + 'centre.north.hosts.north-1 = "1"\ncentre.south.standby.south-1 = "1"\n' + pool("fibre") + STREAMS
)
changes = fleet(inventory, OLD).changes
for _, file in changes:
    host_of(file).program = OLD
deploy(changes)
load = usual_load(["north-1", "south-1"], [1])
sleep(2)
host("north-1").must("take", crane(1))
assert set(load.hears(crane(1), 7301)) == {"north-1"}

run = fleet(inventory)
assert run.code == 0
for _, file in run.changes:
    host_of(file).put(f"fleet/{file}")
for name in "fibre-1", crane(1), "south-1", "north-1":
    host(name).program = HAWSER
    host(name).restart()
    sleep(2)
obeyed = list(load.hears(crane(1), 7301))
verdict(obeyed == ["north-1"], f"north-1 had taken the crane, which obeys {obeyed} after the upgrade")

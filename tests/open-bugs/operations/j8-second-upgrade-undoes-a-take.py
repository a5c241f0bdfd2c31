#!/usr/bin/env python3
"""An upgrade must leave each crane as it is, also if a downgrade went before it.

Crane 1 lists its consoles, and north-1 has it. Crane 2 has no list, and is released. After a downgrade, crane 1
waits, and north-1 takes crane 2.
Then all are upgraded again. With --control the whole history runs on 0.2.0, so there is only one upgrade.
"""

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
    switch_all,
    usual_load,
    verdict,
)

assert OLD, "set $OLD_HAWSER"
changes = fleet(
    TOP + 'centre.north.hosts.north-1 = "1-2"\ncentre.south.standby.south-1 = "1"\n' + pool("fibre") + STREAMS, OLD
).changes
for _, file in changes:
    host_of(file).program = OLD if CONTROL else HAWSER
deploy(changes)
load, north = usual_load(["north-1", "south-1"], [1, 2]), host("north-1")


def obeyed():
    return {crane(n): list(load.hears(crane(n), 7301, 0.5)) for n in (1, 2)}


sleep(2)
north.must("take", crane(1))
north.must("release", crane(2))
switch_all(OLD)
print(north.must("take", crane(2)))
before = obeyed()
assert before[crane(2)] == ["north-1"]
switch_all(HAWSER)
after = obeyed()
verdict(after == before, f"before the upgrade the cranes obey {before}, and after it {after}")

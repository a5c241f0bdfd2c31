#!/usr/bin/env python3
"""After a move by `generation`, "the old host cannot take it back, even when the crane restarts" (operations.md).

Crane 1 moves from north-1, which is out of reach and goes on running, to south-1. A restore of its state directory
leaves `controller-1` empty, and `name-*` whole.
South's host is down, and `hawser take` is run at the old host. With --control both files are whole.
"""

from rig import CONTROL, STREAMS, TOP, crane, deploy, fleet, host, pool, roll_out, sh, sleep, until, usual_load, verdict


def inventory(centre):
    return TOP + f'centre.{centre}.hosts.{centre}-1 = "1"\n' + pool("fibre") + STREAMS


roll_out(inventory("north"))
load, north, it = usual_load(["north-1", "south-1"], [1]), host("north-1"), host(crane(1))
assert until(lambda: load.hears(crane(1), 7301))
deploy(
    [
        line
        for line in fleet(inventory("south") + '[[exception]]\ncranes = "1"\ngeneration = 1\n').changes
        if line[0] != "removed"
    ]
)
assert until(lambda: list(load.hears(crane(1), 7301)) == ["south-1"])

host("south-1").stop(), it.power_off()
if not CONTROL:
    sh(f"test -s {it.state}/controller-1; : >{it.state}/controller-1")
it.start()
sleep(3)
take = north.hawser("take", crane(1))
print(take.stdout + take.stderr)
heard = load.hears(crane(1), 7301, 2)
verdict(not heard, f"the crane obeys {heard or 'nobody'}")

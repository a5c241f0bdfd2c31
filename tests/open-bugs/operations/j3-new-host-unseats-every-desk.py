#!/usr/bin/env python3
"""To add a host with a new crane must not take the other cranes from their desks.

The new host is in the centre `east`, which sorts before `north`. With --control it is in `west`.
"""

from rig import CONTROL, DESKS, TOP, deploy, desks_at_work, fleet, host, now, pool, roll_out, sleep, verdict


def inventory(more):
    return TOP + 'centre.north.hosts.north-1 = "1-2"\n' + more + pool("fibre") + DESKS


roll_out(inventory(""))
working = desks_at_work("north-1")

name, since = "west" if CONTROL else "east", now()
run = fleet(inventory(f'centre.{name}.hosts.{name}-1 = "3"\n'))
print("fleet:", run.code, run.said)
assert run.code == 0 and not deploy(run.changes, pause=0.3)
sleep(3)
print("at north-1:", [(it["desk"], it["crane"], it["cause"]) for it in host("north-1").events("desk", since=since)])
left = working()
verdict(left == [1, 2], f"{len(left)} of 2 desks still have their cranes")

#!/usr/bin/env python3
"""Cranes 1 and 2 were revoked as "1, 2". Crane 1's new computer is stolen too, and the operator adds it in the same
way: "1, 2, 1".
That must revoke it, or be refused. The control writes "1, 2", "1"."""

from rig import CONTROL, STREAMS, TOP, crane, deploy, fleet, fleet_status, pool, roll_out, sleep, usual_load, verdict


def inventory(it):
    return TOP + f'revoked_cranes = [{it}]\ncentre.north.hosts.north-1 = "1-2"\n' + pool("fibre") + STREAMS


roll_out(inventory('"1, 2"'))
load = usual_load(["north-1"], [1, 2])
sleep(2)
assert load.hears(crane(1), 7301)
run = fleet(inventory('"1, 2", "1"' if CONTROL else '"1, 2, 1"'))
print(run)
deploy([it for it in run.changes if crane(1) not in it[1]])
sleep(2)
heard = load.hears(crane(1), 7301)
verdict(run.code or not heard, f"the stolen crane hears {heard}; {fleet_status()}")

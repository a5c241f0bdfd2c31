#!/usr/bin/env python3
"""After a revocation "a host drops the old key", and `hawser fleet` refuses a stolen crane's own key (fleet.md). If
it cannot check that, it must say so.

Crane 1 and its host have their own keys, and a direct path. Only `fleet.key` was backed up, and the output is lost.
The crane is stolen, and the operator lists it in `revoked_cranes`, but overlooks its line in `[keys]`.
With --control the whole output is there.
"""

import re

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

direct = '[[pool]]\nname = "microwave"\nrate = "10Mbit/s"\nmin_delay = "0ms"\ndirect = "10.10.0.{n}:7310"\n'
rest = (
    'centre.north.hosts.north-1 = "1"\n'
    + pool("fibre")
    + direct
    + STREAMS
    + f'[keys]\ncrane-0001 = "{host(crane(1)).keygen()}"\nnorth-1 = "{host("north-1").keygen()}"\n'
)
roll_out(TOP + rest)
load = usual_load(["north-1"], [1])
assert until(lambda: load.hears(crane(1), 7301))

if not CONTROL:
    sh("mv fleet/fleet.key .; rm -r fleet; mkdir fleet; mv fleet.key fleet")
run = fleet(TOP + 'revoked_cranes = ["1"]\n' + rest)
print(run.said)
is_told = run.code != 0 or any(re.search("crane.0*1|revoked.(keys|cranes)", it) for it in warnings(run))
if not is_told:
    assert not deploy([it for it in run.changes if not it[1].startswith("cranes")])
    sleep(4)
heard = load.hears(crane(1), 7301)
verdict(
    is_told or not heard,
    "the operator is told"
    if is_told
    else f"the revocation is deployed, and the stolen crane gets commands from {heard or 'nobody'}",
)

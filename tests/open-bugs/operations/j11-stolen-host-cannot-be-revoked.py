#!/usr/bin/env python3
"""To revoke a stolen host must not cost its cranes their own keys.

The cranes have their own keys, which were never on that host. With --control only the host has its own.
"""

from rig import CONTROL, STREAMS, TOP, crane, fleet, host, pool, verdict

cranes = "" if CONTROL else "".join(f'{crane(n)} = "{host(crane(n)).keygen()}"\n' for n in (1, 2))


def inventory(top):
    return (
        TOP
        + top
        + 'centre.north.hosts.north-1 = "1-2"\n'
        + pool("fibre")
        + STREAMS
        + f'[keys]\nnorth-1 = "{host("north-1").keygen()}"\n'
        + cranes
    )


assert fleet(inventory("")).code == 0
run = fleet(inventory('revoked_cranes = ["1-2"]\n'))
verdict(run.code == 0, f"the run says: {run.said}")

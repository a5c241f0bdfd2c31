#!/usr/bin/env python3
"""Once a stolen crane is revoked, `hawser fleet` must refuse its stolen key.

The key is first replaced in one step, and the crane is then revoked: the order of docs/fleet.md. With --control both
are one edit.
"""

from rig import CONTROL, STREAMS, TOP, crane, fleet, host, pool, verdict

stolen, fresh = host(crane(1)).keygen(), host(crane(1)).keygen()


def inventory(top, key):
    return (
        TOP + top + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS + f'[keys]\ncrane-0001 = "{key}"\n'
    )


REVOKED = 'revoked_cranes = ["1"]\n'
assert fleet(inventory("", stolen)).code == 0
assert CONTROL or fleet(inventory("", fresh)).code == 0
for name, key in ("new", fresh), ("stolen", stolen):
    run = fleet(inventory(REVOKED, key))
    print(f"revoked, with the {name} key:", run.code, run.said)
verdict(run.code != 0, f"the stolen key is {'refused' if run.code else 'accepted'} after the revocation")

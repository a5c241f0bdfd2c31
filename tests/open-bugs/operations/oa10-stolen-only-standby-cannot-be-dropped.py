#!/usr/bin/env python3
"""The only standby is stolen. One edit takes it out and revokes its cranes, and must be accepted. The control has a
second standby."""

from rig import CONTROL, STREAMS, TOP, fleet, pool, verdict

rest = (
    'centre.north.hosts.north-1 = "1-2"\n' + 'centre.east.standby.east-1 = "1-2"\n' * CONTROL + pool("fibre") + STREAMS
)
assert fleet(TOP + 'centre.south.standby.south-1 = "1-2"\n' + rest).code == 0
run = fleet(TOP + 'revoked_cranes = ["1-2"]\n' + rest)
verdict(run.code == 0, run.said)

#!/usr/bin/env python3
"""A fleet has `takeover_after`. The run that revokes crane 1 meets a full disk, and says "run this again". With room
again, that must
list the changes, and the stolen crane must be shut out. The control has room at once."""

import os

from rig import (
    CONTROL,
    STREAMS,
    TOP,
    crane,
    deploy,
    fleet,
    fleet_status,
    host,
    pool,
    roll_out,
    sh,
    sleep,
    usual_load,
    verdict,
)


def inventory(top="", more=""):
    return (
        TOP
        + top
        + 'takeover_after = "2s"\ncentre.north.hosts.north-1 = "1-2"\ncentre.south.standby.south-1 = "1-2"\n'
        + pool("fibre")
        + STREAMS
        + more
    )


REVOKED, NO_TAKEOVER = 'revoked_cranes = ["1"]\n', '[[exception]]\ncranes = "1"\ntakeover = false\n'
sh("mkdir fleet; mount -t tmpfs -o size=1m,mode=700 none fleet")
roll_out(inventory())
load = usual_load(["north-1"], [1, 2])
sleep(2), host("north-1").must("take", "--all")
assert load.hears(crane(1), 7301)
if not CONTROL:
    room = os.statvfs("fleet")
    open("fleet/filler", "wb").write(bytes((room.f_bavail - 2) * room.f_bsize))
    run = fleet(inventory(REVOKED))
    print("on the full disk:", run)
    assert run.code
    os.remove("fleet/filler")
run = fleet(inventory(REVOKED))
print("with room:", run)
if run.code:
    print("as it advises:", fleet(inventory("", NO_TAKEOVER)))
    print("with the entry and the exception:", fleet(inventory(REVOKED, NO_TAKEOVER)))
    print("with no takeover_after:", fleet(inventory(REVOKED).replace('takeover_after = "2s"\n', "")))
    print("the first inventory:", fleet(inventory()))
    print("status:", fleet_status())
deploy([it for it in run.changes if crane(1) not in it[1]])
sleep(2)
heard = load.hears(crane(1), 7301)
verdict(run.code == 0 and not heard, f"the run exits with {run.code}, and the stolen crane hears {heard}")

#!/usr/bin/env python3
"""Each host's file is "readable by its owner only" (configuration.md), so a run must mend looser modes, or warn of
them.

The output is kept in git, which keeps no modes, and is cloned. With --control it is copied by `cp -a`.
"""

import os

from rig import CONTROL, STREAMS, TOP, fleet, pool, sh, verdict, warnings

os.umask(0o022)
inventory = TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS
assert fleet(inventory, out="saved").code == 0
sh(
    "cp -a saved fleet"
    if CONTROL
    else "cd saved; git init -q; git add -A; git -c user.name=test -c user.email=test commit -qm copy; git clone -q . ../fleet"
)
run = fleet(inventory)
print(run.said)
exposed = sh(
    r"find fleet -name .git -prune -o -type d ! -perm -o=x -prune -o \( -name '*.toml' -o -name '*.key' \) -perm -o=r -print"
).split()
verdict(
    not exposed or run.code != 0 or bool(warnings(run)), f"after the run any user can read {exposed or 'no secret'}"
)

#!/usr/bin/env python3
"""A desk keeps its crane when "anything is paused" (desks.md), also under the package's units.

The centre's host runs under a real systemd. The whole machine, with its systemd, stands still for 3 s, as a virtual
one does for a snapshot.
With --control the pause is 1 s. With --no-watchdog it is 3 s, and the unit has `WatchdogSec=0`. It needs $PROJECT.
"""

import sys

from rig import CONTROL, DESKS, TOP, Load, Machine, crane, deploy, fleet, package, pool, sleep, verdict

changes = fleet(TOP + 'centre.north.hosts.north-1 = "1-2"\n' + pool("fibre") + DESKS).changes
deploy([it for it in changes if not it[1].startswith("centres")])
machine = Machine(package())
machine.plug_in("north-1")
machine.install()
machine.put("fleet/centres/north/north-1.toml", "/etc/hawser/main.toml")
if "--no-watchdog" in sys.argv:
    machine.must(
        "cd /etc/systemd/system; mkdir hawser-endpoint@.service.d; cat >hawser-endpoint@.service.d/off.conf",
        b"[Service]\nWatchdogSec=0\n",
    )
machine.must("systemctl enable --now hawser-endpoint@main")
load = Load()
for n in 1, 2:
    (
        load.sink(crane(n), 7301),
        load.source(crane(n), 7303),
        load.sink(f"desk-000{n}", 7400),
        load.source(f"desk-000{n}", 7402),
    )
sleep(2)
machine.must("hawser desk control desk-0001 crane-0001; hawser desk control desk-0002 crane-0002")


def working():
    return [
        n
        for n in (1, 2)
        if f"desk-000{n}" in load.hears(crane(n), 7301, 0.5) and crane(n) in load.hears(f"desk-000{n}", 7400, 0.5)
    ]


assert working() == [1, 2]

machine.pause(1 if CONTROL else 3)
sleep(4)
after = working()
print(machine.must("journalctl -o cat -u hawser-endpoint@main | grep -v '^{' | tail -8; hawser desk list"))
verdict(
    after == [1, 2],
    f"after the pause {len(after)} of 2 desks have their cranes, and the service was restarted {machine.must('systemctl show -P NRestarts hawser-endpoint@main')} times",
)

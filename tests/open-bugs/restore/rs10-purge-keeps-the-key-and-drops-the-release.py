#!/usr/bin/env python3
"""A released crane with no list must not run again by itself. A purge keeps its file and key, so it must keep its
release too, or say that it goes.

The crane is released. Its package is purged, and it boots. The package is installed again, and the service is
enabled with the file that was left.
With --control the package is only removed. It needs $PROJECT.
"""

import os

from rig import CONTROL, STREAMS, TOP, Machine, crane, deploy, fleet, host, package, pool, sleep, usual_load, verdict

deploy(
    [
        it
        for it in fleet(TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS).changes
        if not it[1].startswith("cranes")
    ]
)
deb, north = package(), host("north-1")
machine = Machine(deb)
machine.plug_in(crane(1)), machine.install(), machine.put("fleet/cranes/crane-0001.toml", "/etc/hawser/main.toml")
machine.must("systemctl enable --now hawser-endpoint@main")
sleep(2)
print(north.must("release", crane(1)))
said = machine.must(f"dpkg --{'remove' if CONTROL else 'purge'} hawser")
is_told = "release" in said or any(
    "purge" in it and "release" in it for it in open(os.environ["PROJECT"] + "/docs/operations.md")
)

machine = Machine(deb, machine.shut_down())
north.boot()
machine.plug_in(crane(1)), machine.install()
machine.must("systemctl enable --now hawser-endpoint@main")
load = usual_load(["north-1"], [1])
sleep(3)
heard = load.hears(crane(1), 7301)
north.must("take", crane(1))
assert load.hears(crane(1), 7301)
verdict(is_told or not heard, f"with no take, the released crane obeys {heard or 'nobody'}")

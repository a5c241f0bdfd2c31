#!/usr/bin/env python3
"""The loop of docs/operations.md must deploy what `hawser fleet` writes, also with the `[tunnel]` of docs/tunnel.md.

A relay, a crane and a centre's host each run a real systemd with the package. `put` and `roll_out` are read from the
manual in $PROJECT, and `ssh` enters those machines.
With --control the inventory has no tunnel.
"""

from rig import CONTROL, STREAMS, TOP, Machine, crane, manuals_roll_out, package, pool, sleep, usual_load, verdict

deb, machines = package(), {}
for name in "fibre-1", "north-1", crane(1):
    machines[name] = Machine(deb)
    machines[name].plug_in(name), machines[name].install()
tunnel = "" if CONTROL else '[tunnel]\ncentre_address = "172.20.255.254/16"\n'
done = manuals_roll_out(machines, TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS + tunnel)
print(done.stdout.strip().splitlines()[-1])
load = usual_load(["north-1"], [1])
sleep(3)
heard = load.hears(crane(1), 7301)
print(machines[crane(1)].run("journalctl -o cat -u 'hawser-*' | grep -m 1 ^error")[1])
verdict(
    done.returncode == 0 and bool(heard),
    f"roll_out gave status {done.returncode}, and the crane obeys {heard or 'nobody'}",
)

#!/usr/bin/env python3
"""`hawser drain --console` must not succeed while a crane is still this machine's.

One of three cranes is out of reach for 3 s as the drain begins. With --control all are in reach.
If the drain succeeds, the machine is stopped at once, as its answer allows. The standby must then have every crane.
"""

import threading

from rig import CONTROL, STREAMS, TOP, crane, host, pool, roll_out, sh, sleep, usual_load, verdict

CRANES = 1, 2, 3
roll_out(TOP + 'centre.north.hosts.north-1 = "1-3"\ncentre.south.standby.south-1 = "1-3"\n' + pool("fibre") + STREAMS)
load, north = usual_load(["north-1", "south-1"], CRANES), host("north-1")
sleep(2)
north.must("take", "--all")
assert all(set(load.hears(crane(n), 7301, 0.5)) == {"north-1"} for n in CRANES)

if not CONTROL:
    sh(f"ip -n {crane(1)} link set eth0 down")
    threading.Timer(3, sh, [f"ip -n {crane(1)} link set eth0 up"]).start()
    sleep(0.5)
drain = north.hawser("drain", "--console")
print("drain:", drain.returncode, (drain.stdout + drain.stderr).strip())
if drain.returncode:
    assert not CONTROL
    verdict(True, "the drain did not claim to be done")
north.stop()
sleep(8)
obeyed = {crane(n): list(load.hears(crane(n), 7301, 0.5)) for n in CRANES}
verdict(all(it == ["south-1"] for it in obeyed.values()), f"8 s after a drain that succeeded, the cranes obey {obeyed}")

#!/usr/bin/env python3
"""An edit that `hawser fleet` takes with no warning must not move a crane to another console.

The crane gets the model of docs/fleet.md, `without = ["fibre"]`. The files are deployed in the listed order, with 2
s for each host.
With --control the model leaves out the last pool in place of the first.
"""

from rig import (
    CONTROL,
    STREAMS,
    TOP,
    crane,
    deploy,
    fleet,
    host,
    now,
    pool,
    roll_out,
    sleep,
    usual_load,
    verdict,
    warnings,
)

inventory = (
    TOP
    + 'clock_error = "1ms"\ntakeover_after = "500ms"\ncentre.north.hosts.north-1 = "1"\ncentre.south.standby.south-1 = "1"\n'
    + pool("fibre")
    + pool("5g")
    + pool("microwave")
    + STREAMS
)
roll_out(inventory)
load = usual_load(["north-1", "south-1"], [1])
sleep(2)
host("north-1").must("take", crane(1))
assert set(load.hears(crane(1), 7301, 2)) == {"north-1"}

since = now()
run = fleet(inventory + f'[model.yard]\ncranes = "1"\nwithout = ["{"microwave" if CONTROL else "fibre"}"]\n')
print("fleet:", run.code, run.said)
if run.code or warnings(run):
    verdict(True, "the edit was refused, or drew a warning")
assert not deploy(run.changes, pause=2)
sleep(2)
obeyed = list(load.hears(crane(1), 7301))
verdict(
    set(load.heard(crane(1), 7301, since)) == {"north-1"} and obeyed == ["north-1"],
    f"north-1 had taken the crane, which now obeys {obeyed}; its commands stopped for {load.gap(crane(1), 7301, since)} s",
)

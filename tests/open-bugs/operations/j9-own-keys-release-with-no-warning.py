#!/usr/bin/env python3
""" "If an edit leaves a crane released until a `take`, `hawser fleet` warns of that."

One edit moves a crane to a new host and gives it its first standby. The hosts have their own keys. With --control
they have derived ones.
"""

from rig import CONTROL, STREAMS, TOP, crane, deploy, fleet, host, pool, roll_out, sleep, usual_load, verdict, warnings

keys = {} if CONTROL else {name: host(name).keygen() for name in ("north-1", "east-1", "south-1")}


def inventory(centres, more=""):
    return (
        TOP
        + centres
        + pool("fibre")
        + STREAMS
        + more
        + "[keys]\n"
        + "".join(f'{name} = "{key}"\n' for name, key in keys.items() if name in centres)
    )


roll_out(inventory('centre.north.hosts.north-1 = "1"\n'))
load = usual_load(["north-1", "east-1", "south-1"], [1])
sleep(2)
assert set(load.hears(crane(1), 7301)) == {"north-1"}

run = fleet(
    inventory(
        'centre.east.hosts.east-1 = "1"\ncentre.south.standby.south-1 = "1"\n',
        '[[exception]]\ncranes = "1"\ngeneration = 1\n',
    )
)
print("fleet:", run.code, run.said)
if run.code or warnings(run):
    verdict(True, "the edit was refused, or drew a warning")
assert not deploy(run.changes, pause=0.3)
sleep(4)
obeyed = list(load.hears(crane(1), 7301))
verdict(obeyed == ["east-1"], f"with no warning, the crane obeys {obeyed}")

#!/usr/bin/env python3
"""Crane 2 has its own key, as has its host, and a direct path. It is stolen and revoked while `--only 1` leaves it
out. The run that
brings it back must refuse the stolen key. In the control no run leaves it out."""

import os
import subprocess

from rig import CONTROL, HAWSER, STREAMS, TOP, crane, deploy, host, pool, sleep, usual_load, verdict

keys = "".join(f'keys.{it} = "{host(it).keygen()}"\n' for it in (crane(2), "north-1"))


def run(top, *flags):
    open("inventory.toml", "w").write(
        TOP
        + top
        + keys
        + 'centre.north.hosts.north-1 = "1-2"\n'
        + pool("fibre")
        + '[[pool]]\nname = "5g"\nrate = "10Mbit/s"\nmin_delay = "0ms"\ndirect = "10.10.0.{n}:7310"\n'
        + STREAMS
    )
    done = subprocess.run([HAWSER, "fleet", "inventory.toml", "--out", "fleet", *flags], capture_output=True, text=True)
    print(top.strip(), *flags, "->", done.returncode, done.stderr.strip())
    changes = [it.split() for it in done.stdout.splitlines()]
    assert not deploy([it for it in changes if not flags or crane(2) not in it[1]])


run("")
load = usual_load(["north-1"], [1, 2])
sleep(2)
assert load.hears(crane(2), 7301)
only = "1-2" if CONTROL else "1"
run("", "--only", only)
run('revoked_cranes = ["2"]\n', "--only", only)
run('revoked_cranes = ["2"]\n', "--only", "1-2")
noted = os.path.exists("fleet/revoked-keys") and open("fleet/revoked-keys").read().splitlines()[2:]
sleep(4)
heard = load.hears(crane(2), 7301)
verdict(not (noted and heard), f"revoked-keys has {noted}, and the stolen crane hears {heard}")

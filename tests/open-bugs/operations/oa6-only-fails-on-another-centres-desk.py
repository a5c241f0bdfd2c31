#!/usr/bin/env python3
"""Each centre has its own desk. `--only` with the first crane, which is north's, must make the files. The control
names a crane of each."""

import subprocess

from rig import CONTROL, DESKS, HAWSER, TOP, pool, roll_out, verdict

desks = (
    DESKS.replace('"1-2"', '"1"')
    + 'centres = ["north"]\n[[desks]]\nnumbers = "2"\nmay = "control"\naddress = "10.11.0.{n}:7409"\ncentres = ["south"]\n'
)
roll_out(TOP + 'centre.north.hosts.north-1 = "1-2"\ncentre.south.hosts.south-1 = "3-4"\n' + pool("fibre") + desks)
done = subprocess.run(
    [HAWSER, "fleet", "inventory.toml", "--out", "fleet", "--only", "1, 3" if CONTROL else "1"],
    capture_output=True,
    text=True,
)
verdict(done.returncode == 0, done.stdout + done.stderr)

#!/usr/bin/env python3
"""Only a file that is older than the host's, or from an older copy of the output, is refused at a start (fleet.md).

Run 2 adds the spare host east-1, whose machine starts. North-1 has died, so that machine is stopped and given north-1's
file from the same, newest output. In the control the spare has been there since run 1. It uses desks/rig.py, unchanged.
"""

import shutil
from pathlib import Path

from rig import Terminal, main, need, sleep


def play(control):
    t = Terminal(cranes=2, desks=1, watchers=0)
    del t.inventory["desks"]
    for it in t.inventory["stream"]:
        it["centre_gateway_base"] = it.pop("desk_gateway").replace(":7400", ":20000").replace(":7402", ":30000")
    t.inventory["centre"] = dict(north=dict(hosts={"north-1": "1", "south-1": "2"}, threads=1))
    if not control:
        t.write_files()
    t.inventory["centre"]["west"] = dict(hosts={}, standby={"east-1": "2"}, threads=1)
    t.write_files()
    t.files["machine"] = Path("main.toml")

    def starts(name):
        shutil.copy(t.files[name], "main.toml")
        t.run("machine")
        sleep(2)
        runs = t.processes["machine"].poll() is None
        t.signal("machine", "TERM")
        return runs

    need(starts("east-1"), Path("machine.err").read_text())
    return [] if starts("north-1") else [Path("machine.err").read_text().splitlines()[-1]]


main(play)

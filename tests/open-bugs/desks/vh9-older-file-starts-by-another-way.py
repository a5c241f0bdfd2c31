#!/usr/bin/env python3
"""A host "refuses to reload the copy's files, or to start with them" (fleet.md, RS1). Its own disk is sound here.

A relay's service runs the file that revokes crane 2. The file from before is put in its place, and is run by hand.
--path: it is run in the same way, but as `etc/../main.toml`. The control starts it as before. It uses desks/rig.py, unchanged.
"""

import os
import shutil
import sys
from pathlib import Path

from rig import Terminal, hawser, main, need, sleep


def play(control):
    t = Terminal(cranes=2, desks=1, watchers=0)
    del t.inventory["api"]
    t.write_files()
    shutil.copy(t.files["fibre-1"], "old.toml")
    t.inventory["centre"] = dict(north=dict(hosts={"north-1": "1"}))
    t.inventory["revoked_cranes"] = ["2"]
    t.write_files()
    for it in "relays", "etc", "state":
        os.mkdir(it)

    def starts(file, path="relays/main.toml"):
        shutil.copy(file, path)
        t.files["machine"] = Path(path)
        t.run("machine")
        sleep(1.5)
        runs = t.processes["machine"].poll() is None
        t.signal("machine", "TERM")
        return runs

    os.environ["STATE_DIRECTORY"] = os.path.abspath("state")
    need(starts(t.files["fibre-1"]), Path("machine.err").read_text())
    path = "etc/../" * ("--path" in sys.argv and not control) + "relays/main.toml"
    shutil.copy("old.toml", path)
    print("`check` exits with", hawser("check", path).returncode)
    if not control and "--path" not in sys.argv:
        del os.environ["STATE_DIRECTORY"]
    return ["the relay runs its file from before the revocation"] * starts("old.toml", path)


main(play)

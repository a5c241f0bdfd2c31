#!/usr/bin/env python3
"""A key's rotation ends no epoch, in any order of hosts.

The console's key is rotated, and the crane's follows one step behind. Each edit reaches both hosts before the next.
With --control both keys take each step together. With --crane-leads the crane's key is ahead, and with
--console-first the console is reloaded first.
"""

import shutil
import sys
from pathlib import Path

from rig import CONTROL, Site, main, sleep

STEPS = [["old"], ["old", "new"], ["new", "old"], ["new"]]
NODES = ["crane-1", "north"]


def play():
    site, public, broken = Site(consoles=["north"], listed=False), {}, []
    for node in NODES:
        shutil.copy(f"{node}.key", f"{node}-old.key")
        public[node] = {"old": site.keys[node], "new": site.keygen(f"{node}-new")}
    site.start_all()
    for edit in range(1, 5):
        steps = [STEPS[min(3, it)] for it in (edit - (not CONTROL), edit)]
        keys = dict(zip(NODES, steps[:: -1 if "--crane-leads" in sys.argv else 1]))
        for node, other in [NODES, NODES[::-1]][:: -1 if "--console-first" in sys.argv else 1]:
            site.write(node)
            own = [f"{a}key = {{ file = '{node}-{b}.key' }}" for a, b in zip(["", "second_"], keys[node])]
            peer = [f"{a}public_key = '{public[other][b]}'" for a, b in zip(["", "second_"], keys[other])]
            file, before = Path(f"{node}.toml"), len(site.epochs[1])
            text = file.read_text().replace(f"key = {{ file = '{node}.key' }}", "\n".join(own))
            file.write_text(text.replace(f"public_key = '{site.keys[other]}'", "\n".join(peer)))
            site.reload(node, write=False)
            sleep(1.5)
            if len(site.epochs[1]) > before or not site.obeys():
                broken.append(f"the epoch ended when {node} got {keys}; it now obeys {site.obeys()}")
    print(f"longest gap: {max(b[0] - a[0] for a, b in zip(site.got[1], site.got[1][1:])):.2f} s")
    return broken


main(play)

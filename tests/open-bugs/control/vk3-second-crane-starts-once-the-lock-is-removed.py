#!/usr/bin/env python3
"""Only one process of a host runs a listed crane (P39; LD5).

The lock file is removed from /dev/shm while the crane runs. In the control it stays. It uses control/rig.py, unchanged.
"""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, HAWSER, Site, main, need, sleep


def play():
    site = Site(rate=5)
    site.start("crane-1")
    Path("second.toml").write_text(Path("crane-1.toml").read_text().replace("11001", "11009"))
    if not CONTROL:
        Path("/run/shm-crane-1/hawser-cranes.lock").unlink()
    sleep(6)
    os.makedirs("/run/second")
    script = 'mount --bind /run/shm-crane-1 /dev/shm && exec timeout 3 "$0" endpoint second.toml 2>&1'
    words, env = ["unshare", "--mount", "sh", "-c", script, HAWSER], dict(os.environ, RUNTIME_DIRECTORY="/run/second")
    said = subprocess.run(words, capture_output=True, text=True, env=env).stdout
    need('"ready"' in said or "stop that one" in said, said)
    return ["a second process runs the crane"] * ('"ready"' in said)


main(play)

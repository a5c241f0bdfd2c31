#!/usr/bin/env python3
"""A take that is confirmed while /run is full is never written, raises no alarm, and is lost at a later restart of
the process.

/run has room again for 3 s before that restart. With --control it is never full.
"""

import os
import signal
import subprocess
from pathlib import Path

from rig import CONTROL, Site, main, sleep


def play():
    os.makedirs("/run/hawser")
    subprocess.run("mount -t tmpfs -o size=64k none /run/hawser".split(), check=True)
    filler, as_service = Path("/run/hawser/filler"), dict(RUNTIME_DIRECTORY="/run/hawser")
    filler.write_bytes(bytes(0 if CONTROL else 65536))
    site = Site()
    site.start("crane-1", env=as_service)
    site.start("south")
    site.first_take("south")
    sleep(2)
    filler.unlink()
    sleep(3)
    print("the crane's alarms so far:", [it.get("alarm") for it in site.lines("crane-1", "alarm")])
    site.kill("crane-1", signal.SIGTERM)
    site.start("crane-1", env=as_service)
    sleep(2)
    print("after the restart, the crane obeys", site.obeys() or "nobody")
    return ["a restart of the process lost the controller"] * (site.obeys() != {"south"})


main(play)

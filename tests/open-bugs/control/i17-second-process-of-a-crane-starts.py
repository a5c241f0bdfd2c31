#!/usr/bin/env python3
"""A listed crane's file starts by hand beside its running service, and tells the application that nobody is in control.

The crane has a relay and one receive stream, as in the fleet of operations.md, so no port is in the way.
With --control the second process has the service's directories.
"""

import os
import re
import subprocess
from pathlib import Path

from rig import CONTROL, HAWSER, CannotPlay, Command, Site, main, now, sleep


def play():
    site = Site()
    Command(["keygen", "--pool", "pool.secret"]).wait()
    Path("relay.toml").write_text("listen = '127.0.0.1:7400'\nsecrets = [{ file = 'pool.secret' }]\nthreads = 1")
    site.processes["relay"] = subprocess.Popen(
        [HAWSER, "relay", "relay.toml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    for node, role in ("crane-1", "responder"), ("north", "initiator"):
        site.write(node)
        token = subprocess.check_output(
            [HAWSER, "token", "pool.secret", "--id", "1", "--rate", "20Mbit/s", "--role", role], text=True
        )
        file, path = (
            Path(f"{node}.toml"),
            f"path = [{{ name = 'fibre', relays = ['127.0.0.1:7400'], token = '{token.strip()}' }}]",
        )
        file.write_text(re.sub("path = .*", path, file.read_text()))
    os.makedirs("/run/hawser")
    as_service = dict(RUNTIME_DIRECTORY="/run/hawser", STATE_DIRECTORY=os.path.abspath("var-lib-hawser"))
    site.start("crane-1", write=False, env=as_service)
    site.start("north", write=False)
    site.first_take("north")
    site.processes["service"], began = site.processes.pop("crane-1"), now()
    try:
        site.start("crane-1", write=False, env=as_service if CONTROL else {})
    except CannotPlay:
        print("the second process did not start")
        return []
    sleep(2)
    nobody_at = min([at for at, it in site.named[1] if at > began and it is None], default=now())
    print(
        f"the application got {site.commands(1, 'north', nobody_at)} commands after a frame had said that no console is in control"
    )
    return ["a second process with the crane's key and id runs on its host"] * (
        site.processes["crane-1"].poll() is None
    )


main(play)

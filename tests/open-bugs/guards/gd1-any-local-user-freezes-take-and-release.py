#!/usr/bin/env python3
"""A user with no rights sends a console's Unix socket a request that carries a descriptor which is slow to close.

The operator's `hawser release` must still stop the crane, and `/health` must still answer. In the control, the
descriptor closes at once.
"""

import re
import subprocess
from pathlib import Path

from rig import CONTROL, HAWSER, Site, drain, main, pass_lingering_socket, sleep, udp


def play():
    site = Site()
    site.end("console"), site.end("crane")
    console, crane = site.connect(17, "console", "crane", [None])
    gateway, out = site.stream(console, crane, "commands", deadline="500ms")
    application, out = udp(), udp(out)

    def obeyed():
        for _ in range(20):
            application.sendto(b"hoist", ("127.0.0.1", gateway))
            sleep(0.02)
        sleep(0.3)
        return len(drain(out))

    site.start()
    site.wait(obeyed, "no command arrived")
    pid = site.running["console"].pid
    name = re.search(rf"(@hawser/{pid}-\S*|/\S*hawser\S*{pid}\S*)", Path("/proc/net/unix").read_text())
    assert name, "the console's socket was not found"
    pass_lingering_socket(name[1].replace("@", "\0"), lingers=not CONTROL)
    # The manual allows a local user a delay of 5 s.
    sleep(10)
    try:
        health = site.get("console", "/health").strip()
    except OSError as error:
        health = f"no answer ({error})"
    release = subprocess.run([HAWSER, "release", "crane"], capture_output=True, text=True, timeout=30)
    sleep(1)
    drain(out)
    still = obeyed()
    print(f"/health: {health}\nrelease: exit {release.returncode}, {(release.stdout + release.stderr).strip()}")
    print(f"{still} of 20 later commands reached the crane", *site.deaths())
    return health != "ok" or release.returncode or still or site.deaths()


main(play)

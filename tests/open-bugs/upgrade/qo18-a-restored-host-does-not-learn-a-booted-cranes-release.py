#!/usr/bin/env python3
"""QO18. A host with an empty disk does not learn the release of a crane that has booted since, so that crane's next disk undoes it.

The port runs only $HAWSER, with `take_waiting`. The crane is released, and boots. Its host gets an empty disk, and runs for 6 s.
The crane then gets an empty disk. In the control the crane does not boot after its release.
With --one-disk the host keeps its disk, but is off while its standby has the crane and releases it.
"""

import re
import sys
import time
from pathlib import Path

from rig import INVENTORY, NEW, main, need, now, sh, wait_for


def play(port, control):
    inventory = "\n".join(
        it
        for it in INVENTORY.replace('"1-2"', '"1"').splitlines()
        if not re.search(r'desk_gateway|^desks|name = "b"', it)
    )
    port.open(inventory.replace(' desks = "10.3.0.{n}",', ""), program=NEW)
    need(wait_for(port.flow), "the port does not run")

    def boot(name, empty, seconds):
        Path("../pids", name).exists() and port.power_off(name)
        empty and sh(f"rm -rf {port.disk(name)}/var/lib/hawser/*")
        port.boot(name)
        time.sleep(seconds)
        port.say(
            name, "has booted", "with an empty disk" * empty, port.on("north-1", "curl -s 10.4.0.1:9740/v1/cranes").text
        )
        return port.flow()

    one_disk = "--one-disk" in sys.argv
    if one_disk:
        port.power_off("north-1")
        need(wait_for(lambda: port.flow().get("crane-0001/jobs") == "north-2", 8), "no takeover")
    port.must(f"ssh north-{1 + one_disk} hawser release crane-0001")
    need(control or not boot("crane-0001", False, 2), "a boot ends the release")
    need(not boot("north-1", not one_disk, 5), "one empty disk ends the release")
    began, flow = now(), boot("crane-0001", True, 3)
    jobs = sum(it.kind == "message" and it.at > began for it in port.frames["crane-0001", "jobs"])
    return (
        jobs
        and f"the released crane has obeyed {jobs} commands with no take, and {'goes on' if flow else 'has stopped again'}"
    )


main(play)

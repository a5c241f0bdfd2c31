#!/usr/bin/env python3
"""QO2. Step 4 moves the rings' socket from main.sock to v4.sock, so a crane's program gets no command any more.

The crane's controller is the project's examples/attached.c, with the libhawser_c.so beside $HAWSER. It attaches as docs/rings.md says.
The control is a port that stands still, whose unit keeps its name.
"""

import subprocess
import time
from pathlib import Path

from rig import NEW, PROJECT, SMALL, main, need, sh


def play(port, control):
    port.open(
        SMALL.replace('"1-2"', '"1"').replace(
            'framed = true, checked = true, crane_gateway = "127.0.0.1:7306"',
            'port_step = 1, crane_ring = true, crane_user = "root"',
        )
    )
    home, library = port.disk("crane-0001") / "root", Path(NEW).with_name("libhawser_c.so")
    sh(
        f"cp {library} {home}/libhawser.so.1; cc -I{PROJECT}/crates/hawser-c/include {PROJECT}/crates/hawser-c/examples/attached.c {home}/libhawser.so.1 -o {home}/attached"
    )
    attach = "LD_LIBRARY_PATH=. ./attached /run/hawser/main.sock centre jobs"
    subprocess.Popen(["ssh", "-n", "crane-0001", f"{attach} >read 2>&1"])

    def reads():
        before = (home / "read").read_bytes().count(b"north-1")
        time.sleep(2)
        return (home / "read").read_bytes().count(b"north-1") - before

    time.sleep(1)
    need(reads(), "the program reads nothing")
    port.quiet = True
    if control:
        port.must(
            "for host in $all; do install_on $host; done; for host in $all; do ssh $host 'systemctl restart hawser-*@main.service'; done; roll_out"
        )
    else:
        port.steps_1_to_3()
        need(reads(), "the program reads nothing after step 3")
        port.must("divide 1 && move old new crane-0001 north-1")
    time.sleep(3)
    need("north-1/telemetry1" in port.flow(), "the crane has not moved")
    if reads():
        return None
    print(port.on("crane-0001", f"ls /run/hawser/*.sock; timeout 10 env {attach}").text)
    return "every command of the upgrade has succeeded, and the crane's program gets nothing, also after its restart"


main(play)

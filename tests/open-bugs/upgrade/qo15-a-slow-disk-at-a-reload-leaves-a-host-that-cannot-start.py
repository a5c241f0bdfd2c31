#!/usr/bin/env python3
"""QO15. If the state directory's disk stalls in a reload, `start_on` puts the old file back under a service that runs the new one.

strace holds the host's fsync for 85 s while a revocation is rolled out. The disk recovers, and the service is later restarted.
The control's disk stalls for 2 s.
"""

import subprocess
import time

from rig import NEW, SMALL, main, need


def play(port, control):
    port.open(SMALL, program=NEW)
    pid = port.on("north-1", "systemctl show -P MainPID hawser-endpoint@main").text
    thread = port.on("north-1", f"grep -l reloader /proc/{pid}/task/*/comm").text.split("/")[4]
    stall = f"timeout 95 strace -o /dev/null -p {thread} -e trace=fsync -e inject=fsync:delay_enter={2 if control else 85}s:when=1"
    subprocess.Popen(["ssh", "-n", "north-1", stall], stderr=subprocess.DEVNULL)
    time.sleep(1)
    port.edit("inventory.toml", "tokens_expire", 'revoked_cranes = ["2"]\ntokens_expire')
    port.shell("roll_out")
    time.sleep(8)
    status = port.shell("hawser fleet status --out fleet")
    need("crane-0001/jobs" in port.flow(), "the port does not run")
    port.on("north-1", "systemctl kill -s KILL --kill-whom=main hawser-endpoint@main")
    time.sleep(4)
    if "crane-0001/jobs" in port.flow():
        return None
    print(
        port.on(
            "north-1",
            "systemctl is-failed hawser-endpoint@main; journalctl -o cat -u hawser-endpoint@main | grep ^error | tail -n 1",
        ).text
    )
    return f"`fleet status` exits with {status.code}, and after one crash the host never starts again"


main(play)

#!/usr/bin/env python3
"""XO4. While its host is stopped, a desk that still holds control is shown as idle and sound. It then drives again.

Desk 1 drives crane 1 through north-1, which has no standby. north-1 gets SIGTERM, and starts again 8 s later. Meanwhile the script
reads `hawser desk list`, the desk's metrics and the desk's frames. In the control, north-2 has the crane in its file as a standby
with no `takeover_after`, and north-1 is killed.
"""

import signal
import time

from rig import INVENTORY, NEW, NO_STANDBY, main, need


def play(port, control):
    port.open(inventory="take_waiting = true\n" + INVENTORY if control else NO_STANDBY)
    port.hawser("desk", "control", "desk-0001", "crane-0001", at="north-1")
    need(port.flow(2)["crane-0001"].get("desk-0001"), "the desk does not drive")

    port.stop("north-1", signal.SIGKILL if control else signal.SIGTERM)
    time.sleep(7)
    need(not port.flow()["desk-0001"], "the desk still gets pictures")
    listed = port.run("desk", "list", program=NEW)
    line = next((it for it in listed.stdout.splitlines() if it.startswith("desk-0001")), "")
    troubles = port.troubles("desk-0001")
    link = ["none", *(it.kind for it in port.frames["desk-0001"] if it.kind in ("link_up", "link_down"))][-1]
    print(f"after 8 s: `desk list` exits with {listed.returncode} and says `{line}`")
    print(f"the desk's troubles are {sorted(troubles)}, and its last frame about the link is {link}")

    port.start("north-1")
    time.sleep(3)
    drives = port.flow()["crane-0001"].get("desk-0001", 0)
    afterwards = port.troubles("desk-0001")
    print(f"after the host's start: {drives} commands a second, and the desk's troubles are {sorted(afterwards)}")

    wrong = []
    if drives and listed.returncode == 0 and "has no crane" in line:
        wrong.append("a desk that was listed with no crane drives with no command")
    if drives and not troubles and "deadline_missed" not in afterwards:
        wrong.append("the desk counts its outage as no trouble")
    if drives and link == "link_up":
        wrong.append("its application got no link_down")
    return "; ".join(wrong)


main(play)

#!/usr/bin/env python3
"""XU5. A takeover costs a desk about a second, but its gap is recorded as the whole absence of the former host.

Desk 1 drives crane 1. north-1 stands still for 20 s, and the desk follows its crane to north-2. The script compares the gap
that the desk's player had with the incidents of the desk and of the former host, and with MISSED in `hawser status`.
docs/monitoring.md: a gap between a desk and a host that share no crane is no outage. In the control no host can take over,
so the gap really lasts 20 s.
"""

import signal
import time

from rig import INVENTORY, main, need, now, wait_for


def play(port, control):
    port.open(INVENTORY.replace('takeover_after = "1s"\n', "") if control else INVENTORY)
    port.seat(1, 1)
    time.sleep(2)
    since = now()
    port.signal("north-1", signal.SIGSTOP)
    time.sleep(20)
    port.signal("north-1", signal.SIGCONT)
    need(wait_for(lambda: port.drives(1, 1)), "the drive has not resumed")
    time.sleep(4)
    first, last = port.longest_gap("desk-0001", since)
    real = last - first
    need(control or real < 5, "the desk has not followed")

    def longest(name, peer):
        return max([0] + [it["gap_ms"] / 1000 for it in port.log(name, "incident", since) if it["peer"] in peer])

    desk = longest("desk-0001", ("north.north-1", "north.north-2", "crane"))
    former, new = longest("north-1", ("crane-0001",)), longest("north-2", ("crane-0001",))
    print(
        f"the player's gap: {real:.1f} s; the incidents: {desk:.1f} s at the desk, {former:.1f} s at north-1, {new:.1f} s at north-2"
    )
    print(
        *[
            row
            for row in port.hawser("status", "127.0.4.1:9740", "127.0.4.2:9740").splitlines()
            if row.startswith(("PEER", "crane-0001"))
        ],
        sep="\n",
    )
    if max(desk, former) > real + 5:
        return (
            f"a gap of {real:.1f} s is recorded as {desk:.0f} s at the desk, and as {former:.0f} s at the former host"
        )


main(play)

#!/usr/bin/env python3
"""XO10. A desk with no application at all counts as served, if one of its streams is idle.

The cranes have a second stream to the desks, on which nothing is sent. Desk 1 controls crane 1, and no program listens at any of its
ports. The control has no second stream.
"""

import time

from rig import INVENTORY, TOP, main, need

IDLE = '{ name = "voice", from = "crane", framed = true, crane_gateway = "127.0.0.1:7304", desk_gateway = "127.0.0.1:7404" },'


def play(port, control):
    port.open(inventory=TOP + INVENTORY.replace("stream = [", "stream = [" + ("" if control else IDLE)), apps=False)
    port.applications("crane-0001")
    port.hawser("desk", "control", "desk-0001", "crane-0001", at="north-1")
    time.sleep(5)
    before = port.seconds("north-1")
    time.sleep(10)
    need("no_listener" in port.troubles("desk-0001"), "the desk has a player")
    seconds = {quality: round(count - before[quality]) for quality, count in port.seconds("north-1").items()}
    print(f"the crane's seconds: {seconds}; the host's troubles: {sorted(port.troubles('north-1'))}")
    return (
        seconds["good"] > 1 and f"{seconds['good']} of 10 seconds are good, while no program runs at the driver's desk"
    )


main(play)

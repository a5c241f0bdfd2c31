#!/usr/bin/env python3
"""XO13. A host's reload of a desk's connection makes that desk log `assigned` and then `released`. Nobody gave either command.

Desk 1 drives crane 1. The desks' `rate` is changed in the inventory, and north-1 is reloaded first, as `hawser fleet` lists it.
The control reloads the desk first.
"""

import time

from rig import INVENTORY, TOP, main, need, now


def play(port, control):
    port.open()
    port.hawser("desk", "control", "desk-0001", "crane-0001", "--operator", "badge-1", at="north-1")
    time.sleep(1)
    began = now()
    port.fleet(
        (TOP + INVENTORY).replace('address = "127.0.0.1:7409",', 'address = "127.0.0.1:7409", rate = "50Mbit/s",')
    )
    for name in ["desk-0001", "north-1"] if control else ["north-1", "desk-0001"]:
        port.deploy(name)
        need(port.reload(name).returncode == 0, "the reload has failed")
        time.sleep(2)
    lines = [
        (it["cause"], it["mode"], it.get("operator"))
        for it in port.log("desk-0001", "desk")
        if it["time_ns"] > began * 1e9
    ]
    print(f"the desk's lines since the edit: {lines}")
    false = [cause for cause, _, _ in lines if cause in ("assigned", "released")]
    return false and f"the desk logs {' and '.join(false)}, and there was no such command"


main(play)

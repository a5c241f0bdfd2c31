#!/usr/bin/env python3
"""XO11. A crane that goes to a host outside its driver's file counts as good, and no host alerts once the old one has stopped.

The desks are connected only to the centre north. north-2, the standby, is in the centre south. north-1 is drained and stopped.
In the control the desks have both centres, and the driver's process is stopped in its place.
"""

import signal
import time

from rig import INVENTORY, TOP, main, need, now, said

HOSTS = '[centre.north]\nhosts = { north-1 = "1" }\n[centre.south]\nhosts = { north-2 = "2" }\nstandby = { north-2 = "1" }\n'


def play(port, control):
    inventory = TOP + INVENTORY[: INVENTORY.index("[centre.north]")] + HOSTS
    made = inventory if control else inventory.replace('may = "control",', 'may = "control", centres = ["north"],')
    warning = port.fleet(made, check=False)
    if warning.returncode or "warning" in warning.stderr:
        return print(f"`hawser fleet` says: {said(warning)}")
    port.open(inventory=made)
    port.hawser("desk", "control", "desk-0001", "crane-0001", at="north-1")
    need(port.flow()["desk-0001"], "the desk gets nothing at the start")
    port.hawser("drain", at="north-1")
    port.stop("north-1")
    if control:
        time.sleep(1)
        port.processes["desk-0001"].send_signal(signal.SIGSTOP)
    time.sleep(4)
    began, before = now(), port.seconds("north-2")
    time.sleep(10)
    need(not port.got("desk-0001", began), "the desk has followed")
    seconds = {quality: round(count - before[quality]) for quality, count in port.seconds("north-2").items()}
    print(f"the crane's seconds at its new host: {seconds}; that host's troubles: {sorted(port.troubles('north-2'))}")
    return seconds["good"] > 1 and f"{seconds['good']} of 10 seconds are good, while the crane's driver gets nothing"


main(play)

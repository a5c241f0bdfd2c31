#!/usr/bin/env python3
"""XU6. A desk that goes on to a crane of another host raises HawserDeadlineMissed for the crane that it leaves.

Desk 1 goes to and fro between crane 1 and crane 3, which is at the other host, up to twelve times. Its last commands are
named `late`. docs/monitoring.md: those count neither as missed nor as taken. In the control both cranes are at one host.
"""

import time

from rig import INVENTORY, main, need, now


def play(port, control):
    port.open(INVENTORY.replace('"500ms"', '"150ms"'))
    cranes = (1, 2 if control else 3)
    names = [f"crane-000{n}" for n in cranes] + ["north-1", "north-2"]
    port.seat(1, 1)
    time.sleep(3)
    need(not any(map(port.alerts, names)), "the alert fires before a change")
    for turn in range(1, 13):
        since = now()
        port.seat(1, cranes[turn % 2])
        time.sleep(2.5)
        if firing := [name for name in names if port.alerts(name)]:
            need(not any(port.log(name, "lost") for name in names), "a message was really lost")
            incidents = {
                name: [(it["cause"], it["lost"], it["sent_lost"]) for it in port.log(name, "incident", since)]
                for name in firing
            }
            print("the incidents' cause, lost and sent_lost:", incidents)
            need(
                all(it[0] in ("handover", "unknown") for each in incidents.values() for it in each),
                "something else has gone wrong",
            )
            return f"HawserDeadlineMissed fires at {' and '.join(firing)} after change number {turn}"


main(play)

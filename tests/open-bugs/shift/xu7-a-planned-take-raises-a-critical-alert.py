#!/usr/bin/env python3
"""XU7. A planned `hawser take` counts as an outage at the former host, and raises HawserDeadlineMissed there.

The two hosts take all four cranes from each other, up to twelve times. No desk has a crane, and no link loses anything.
The former host can notice a crane's silence before it hears of the take. docs/monitoring.md: a hand-over is no outage.
In the control each host takes only the cranes that it has.
"""

import time

from rig import main, need, now


def play(port, control):
    port.open()
    time.sleep(5)
    since, hosts = now(), ("north-1", "north-2")
    need(not any(map(port.alerts, hosts)), "the alert fires before a take")
    for turn in range(12):
        host = hosts[turn % 2]
        cranes = [f"crane-000{n}" for n in (1, 2, 3, 4)]
        port.hawser("take", *(cranes[turn % 2 * 2 :][:2] if control else cranes), at=host)
        time.sleep(2.5)
        if firing := [name for name in hosts if port.alerts(name)]:
            lines = [it for name in firing for it in port.log(name, "incident", since)]
            print([(it["peer"], it["cause"], it["gap_ms"], it["lost"], it["sent_lost"]) for it in lines])
            need(lines and all(it["cause"] == "handover" for it in lines), "something else has gone wrong")
            return f"HawserDeadlineMissed fires at {' and '.join(firing)} after take number {turn + 1}"


main(play)

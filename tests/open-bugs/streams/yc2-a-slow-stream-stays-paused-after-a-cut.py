#!/usr/bin/env python3
"""Video overloads a centre's thread all the time. Crane 1 also sends 50 short messages a second, of low priority, and is cut off for 3 s.
A stream with under 100 packets a second is never paused. With --control the cut lasts for 1 s. With --burst there is no cut, but 150 messages come at once."""

import sys
import time

import rig
from rig import S, Stream, crane, now


def play():
    rig.spare_a_core()
    streams = {"video": Stream("crane", (60000, 60000)), "logs": Stream("crane", (100, 100), 'priority = "low"')}
    with (
        rig.Port({"north-1": list(range(1, 14))}, streams=streams, relays=1, threads=1, pools=rig.LOOPBACK) as port,
        rig.SlowHost(port, 3),
    ):
        port.up()
        for last in port.cranes:  # one by one, so that the rig itself keeps up
            port.load(lambda stream, n: 50 * (n == 1) if stream == "logs" else 300 * (1 < n <= last))
            time.sleep(0.2)
        time.sleep(1)
        began = now()
        time.sleep(1)
        if "--burst" in sys.argv:
            (
                port.load(lambda *key: 1500 if key == ("logs", 1) else None),
                time.sleep(0.01 if rig.CONTROL else 0.1),
                port.load(lambda *key: 50 if key == ("logs", 1) else None),
            )
        else:
            port.cut(crane(1)), time.sleep(1 if rig.CONTROL else 3), port.heal(crane(1))
        back = now()
        time.sleep(6)
        record = port.finish(1)
    lines = {
        key: rig.timeline(record, record.flows.index((*key, crane(key[1]))), back + S, back + 6 * S, S)
        for key in (("logs", 1), ("video", 2), ("video", 13))
    }
    before = rig.timeline(record, record.flows.index(("logs", 1, crane(1))), began, began + S, S)
    print("missed before, %:", before, "and in each second from 1 s after the fault:", lines)
    assert before[0] < 90 and min(lines["video", 13]) > 50, "the thread was not steadily overloaded"
    return min(lines["logs", 1]) == 100


rig.main(play)

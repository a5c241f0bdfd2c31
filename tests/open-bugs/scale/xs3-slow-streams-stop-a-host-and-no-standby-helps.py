#!/usr/bin/env python3
"""XS3. When too many slow streams begin, a host delivers nothing at all, and its idle standby gets no crane for seconds.

Cranes send and get 20 short messages a second. They are added until they fill the host's core, which gives its capacity.
Then all send, at least 2.5 times as many, for 12 s. The standby has two idle cores. With --control it is 0.6 times as many.
"""

import os

from rig import CONTROL, DESK, Port, delivered, main, now, say, sleep, timeline

SECONDS = 12


def send(port, count):
    for numbers, rate in (port.cranes[:count], 20), (port.cranes[count:], 0):
        port.video(numbers, rate)
        port.commands(numbers, rate)
    return port.cranes[:count]


def open_port(cranes):
    """With its capacity. There is none if it is too small for this machine."""
    top = 'take_waiting = true\ntakeover_after = "500ms"'
    port = Port(cranes, 0, {"h1": f"1-{cranes}"}, {"h2": f"1-{cranes}"}, top=top, bundle=64, delays=(0, 0, 0))
    port.own_cores(h1=1, h2=2)
    port.start_all()
    port.wait("the start", lambda: port.states("h1")["own"] + port.states("h2")["own"] == cranes)
    sleep(4)
    for capacity in range(cranes // 12, int(cranes / 2.5) + 1, cranes // 24):
        send(port, capacity)
        sleep(0.5)
        if port.load(1)["h1"] > 0.85:
            return port, capacity
    port.close()


def play():
    port, capacity = open_port(480) or open_port(720) or open_port(1440)
    send(port, capacity // 2)
    sleep(4)
    assert port.hawser("h1", "take", "--taken").returncode == 0
    sleep(4)
    assert port.states("h1")["own"] == len(port.cranes)
    mark, began = port.apps.mark(), now()
    busy = send(port, int(capacity * 0.6) if CONTROL else len(port.cranes))
    sleep(SECONDS - 1)
    load, spare, rows, end = port.load(1), port.states("h2")["own"], port.apps.rows(mark), began + SECONDS - 0.2
    say(
        f"The capacity is {capacity} cranes, and {len(busy)} send. The standby uses {load['h2']:.2f} of its two cores, and has {spare} cranes."
    )
    say(f"The cranes use {load['crane']:.1f} of their {len(os.sched_getaffinity(0))} cores.")
    say("from the cranes, % in each half second:", timeline(rows, busy, began, end))
    say("to the cranes, from the first host:    ", timeline(rows, [DESK + it for it in busy], began, end))
    send(port, capacity // 2)
    sleep(4)
    say(f"Four seconds after the load has fallen, the standby has {port.states('h2')['own']} cranes.")
    carried = delivered(rows, busy, began + 2, began + 4) * len(busy)
    return (
        carried < capacity / 4
        and f"in the third and fourth second, both hosts together carried the messages of {carried:.0f} cranes, where one can carry {capacity}"
    )


main(play, 200)

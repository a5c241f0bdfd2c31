#!/usr/bin/env python3
"""A stream of short messages has a `budget` and a steady latency of 200 ms. Its sender stalls for 100 ms. The messages of that time leave together, up to 100 ms too young.

With --control the stream has no budget."""

import signal
import time

import rig
from rig import MS


def play():
    stream = rig.Stream("centre", (160, 160), 'delivery = "200ms"' + "\nbudget = 8.0" * (not rig.CONTROL), deadline=250)
    with rig.Port({"north-1": [1]}, top='clock_error = "1ms"', streams={"voice": stream}, relays=1, threads=1) as port:
        port.up()
        port.load(lambda *_: 50)
        for _ in range(10):
            time.sleep(1)
            port.send(signal.SIGSTOP, "north-1"), time.sleep(0.1), port.send(signal.SIGCONT, "north-1")
        record = port.finish(1)
    ages = sorted((at - sent) / MS for sent, at in zip(record.before[0], record.arrived[0]) if at)
    assert len(ages) > 400, "too few messages came"
    young = [age for age in ages if age < 190]  # the clock's uncertainty is at most 4 ms
    print(
        f"{len(young)} of {len(ages)} messages left over 10 ms early. The youngest was {ages[0]:.0f} ms old, and the median {ages[len(ages) // 2]:.0f} ms."
    )
    return young


rig.main(play)

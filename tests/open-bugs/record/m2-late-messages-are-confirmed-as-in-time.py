#!/usr/bin/env python3
"""M2: a message that leaves the receiver's gateway after its deadline is confirmed to its sender as "received in time".

The crane is paused 150 times for 100 ms. Some pauses fall between its last check of a message and the send to the
application.
With --control it is not paused."""

import random
import signal
import time

import rig


def play():
    with rig.Port({"north-1": [1]}, streams={"commands": rig.Stream("centre", (64, 200))}, relays=1, threads=1) as port:
        port.up()
        port.load(lambda *_: 8000)
        for _ in range(150):
            time.sleep(0.1 + random.random() / 100)
            port.send(signal.SIGCONT if rig.CONTROL else signal.SIGSTOP, "crane-0001")
            time.sleep(0.1)
            port.send(signal.SIGCONT, "crane-0001")
        time.sleep(1)
        record = port.finish()
    ages = [at - sent for at, sent in zip(record.arrived[0], record.after[0]) if at]
    late = sum(age > 61 * rig.MS for age in ages)
    confirmed = int(
        next(scrape["series"] for scrape in record.scrapes if scrape["name"] == "north-1")[
            'hawser_sent_outcomes_total{outcome="received"}'
        ]
    )
    print(
        f"{len(ages)} delivered, of which {late} were late, at worst {max(ages) / rig.MS:.0f} ms old. The centre counts {confirmed} as received in time"
    )
    assert len(ages) > 10000 and (late or rig.CONTROL), "no pause fell on a send"
    return confirmed > len(ages) - late


rig.main(play)

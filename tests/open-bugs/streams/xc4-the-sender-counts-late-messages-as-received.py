#!/usr/bin/env python3
"""A path gets slower by 35 ms each way, and a stream sends for half a second and falls silent. The receiver names those messages as late. The sender counts none of them as lost.

With --control the stream sends as many again after the path is mended."""

import time

import rig


def play():
    with rig.Port(
        {"north-1": [1]},
        streams={"commands": rig.STREAMS["commands"]},
        relays=1,
        threads=1,
        pools={"fibre": rig.POOLS["fibre"]},
    ) as port:
        port.up()
        port.load(lambda *_: 100), time.sleep(2)
        port.link("fibre", extra_ms=35), time.sleep(0.5)
        port.load(lambda *_: 0), time.sleep(2)
        port.link("fibre"), time.sleep(3)
        port.load(lambda *_: 100 * rig.CONTROL), time.sleep(2)
        record = port.finish(3)
    counters = {scrape["name"]: scrape["series"] for scrape in record.scrapes}
    outcomes = {
        key: int(counters["north-1"][f'hawser_sent_outcomes_total{{outcome="{key}"}}'])
        for key in ("received", "passed_on", "lost", "unconfirmed")
    }
    (epoch,) = record.epochs.values()
    late = len(epoch.late & epoch.got.keys())
    print(
        f"Of {len(record.after[0])} commands, the crane lost {epoch.lost_count()} and named {late} as late. The centre counts {outcomes}."
    )
    assert late > 10, "too few were named late"
    return outcomes["received"] + outcomes["passed_on"] > len(epoch.got) - late


rig.main(play)

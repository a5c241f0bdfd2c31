#!/usr/bin/env python3
"""M1: a send stream that a reload replaces takes its last outcomes with it. Commands that never arrived are in no
counter of losses.

The crane is cut off for 3 s while the centre sends commands. In that time the centre reloads a file in which the
stream has changed.
With --control, it reloads an unchanged file."""

import time

import rig


def play():
    with rig.Port({"north-1": [1]}, streams={"commands": rig.STREAMS["commands"]}, relays=1, threads=1) as port:
        port.up()
        port.load(lambda *_: 100)
        time.sleep(2)
        port.cut("crane-0001")
        time.sleep(3)
        if not rig.CONTROL:
            port.streams["commands"] = port.streams["commands"]._replace(
                keys='priority = "high"\ntarget_miss = "0.01%"'
            )
            assert port.write() == ["north-1"]
        assert port.command("north-1", "reload")
        time.sleep(0.5)
        port.heal("crane-0001")
        time.sleep(3)
        record = port.finish()
    series = next(scrape["series"] for scrape in record.scrapes if scrape["name"] == "north-1")

    def count(key):
        return int(series["hawser_" + key])

    sent, delivered = count("sent_messages_total"), sum(map(bool, record.arrived[0]))
    outcomes = {key: count(f'sent_outcomes_total{{outcome="{key}"}}') for key in ("received", "lost", "unconfirmed")}
    of_crane = count('crane_lost_messages_total{peer="crane-0001",role="initiator",direction="send"}')
    assert delivered > 300 and sent - delivered > 200
    print(
        f"{sent} numbered, of which {sent - delivered} never arrived. The centre counts {outcomes}, and {of_crane} lost for that crane"
    )
    return (
        sum(outcomes.values()) != sent or min(of_crane, outcomes["lost"] + outcomes["unconfirmed"]) < sent - delivered
    )


rig.main(play)

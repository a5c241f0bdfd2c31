#!/usr/bin/env python3
"""A console crashes. A spare has its crane for a second, and the console takes it back. The video that was sent to it meanwhile never gets `lost_after_end`.

With --control no spare has the crane in between."""

import time

import rig
from rig import Stream, crane


def unnumbered(record, stream, sender, receiver):
    """Of the sender's first epoch: the numbers that the receiver's application and log have never heard of."""
    name, sent = min(
        (it for it in record.sent_epochs.items() if record.flows[it[1]["flow"]] == (stream, 1, sender)),
        key=lambda it: it[1]["began"],
    )
    epoch = record.epochs[name]
    lines = [
        line
        for life in record.lives_of[receiver]
        for line in life["by"][stream, 1]
        if line["event"] == "lost_after_end" and int(line["epoch"], 16) == name
    ]
    told = epoch.after_end | {
        number for line in lines for number in range(line["first"], line["first"] + line["count"])
    }
    later = [
        it
        for it in record.epochs.values()
        if (it.sink, it.flow) == (epoch.sink, epoch.flow) and it.began > epoch.began and len(it.got) > 50
    ]
    assert later and sent["end"]["next"] > epoch.next, (
        "the two ends have not met again, or nothing was sent beyond the end"
    )
    missing = set(range(epoch.next, sent["end"]["next"])) - told
    print(
        f"{sender} numbered {sent['end']['next']} messages. {receiver} accounted for {epoch.next}, and later had {len(told)} as lost after the end. {len(missing)} never got a number."
    )
    return missing


def play():
    with rig.Port(
        {"north-1": [1]},
        {"reserve-1": [1]},
        streams={"video": Stream("crane", (1200, 1200), "checked = true")},
        relays=1,
        threads=1,
    ) as port:
        port.up()
        port.load(lambda *_: 500)
        time.sleep(1)
        port.stop("north-1")
        time.sleep(1)
        if not rig.CONTROL:
            assert port.command("reserve-1", "take", crane(1))
        time.sleep(1)
        port.start("north-1")
        time.sleep(1)
        assert port.command("north-1", "take", crane(1))
        time.sleep(2)
        return unnumbered(port.finish(1), "video", crane(1), "north-1")


if __name__ == "__main__":
    rig.main(play)

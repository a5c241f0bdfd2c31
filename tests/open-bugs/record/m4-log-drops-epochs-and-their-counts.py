#!/usr/bin/env python3
"""M4: once changes of the link or the target rate have used up a stream's limit, the log drops whole epochs, with
their counts of sent, unconfirmed and refused messages.

A crane's link drops out 40 times for 0.2 s. Then two consoles take it in turn, six times. With --control the link
stays up."""

import time

import rig


def play():
    with rig.Port(
        {"north-1": [1]}, {"reserve-1": [1]}, streams={"video": rig.STREAMS["video"]}, relays=1, threads=1
    ) as port:
        port.up()
        port.load(lambda *_: 10)
        for _ in range(0 if rig.CONTROL else 40):
            port.cut("crane-0001"), time.sleep(0.2), port.heal("crane-0001"), time.sleep(0.4)
        for host in ["reserve-1", "north-1"] * 3:
            assert port.command(host, "take", "crane-0001")
            time.sleep(0.3)
        time.sleep(2)
        record = port.finish()
    lines = record.lives_of["crane-0001"][0]["by"]["video", 1]

    def of(event):
        return [line for line in lines if line["event"] == event]

    accounted = sum(line["next"] for line in of("epoch_ended")) + sum(line["count"] for line in of("refused"))
    print(
        f"the consoles saw {len(record.epochs)} epochs, and the crane logged the end of {len(of('epoch_ended'))}, beside {len(of('target_rate'))} target rates. "
        f"Its log accounts for {accounted} of {len(record.after[0])} datagrams"
    )
    assert len(record.epochs) >= 7
    return accounted != len(record.after[0])


rig.main(play)

#!/usr/bin/env python3
"""A console crashes just as its take reaches the crane, and starts again. The crane has begun an epoch and numbered its video, and the console never hears of those numbers.

With --control it crashes half a second later."""

import subprocess
import time

import rig
from rig import Stream, crane


def play():
    with rig.Port(
        {"north-1": [1]},
        {"reserve-1": [1]},
        streams={"video": Stream("crane", (1200, 1200), "checked = true")},
        relays=1,
        threads=1,
        pools={"microwave": (*rig.POOLS["microwave"][:4], 0, 1)},
    ) as port:
        port.start(), time.sleep(2)
        port.load(lambda *_: 500)

        def epochs():
            return [line for line in port.lines(crane(1)) if line["event"] == "new_epoch"]

        take = subprocess.Popen(
            [rig.HAWSER, "take", crane(1), "--pid", str(port.running["north-1"].pid)],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        end = time.monotonic() + 5
        while not epochs():
            assert time.monotonic() < end, "no epoch began"
            time.sleep(0.001)
        time.sleep(0.5 * rig.CONTROL)
        port.stop("north-1"), take.wait()
        time.sleep(1)
        port.start("north-1"), time.sleep(1)
        assert port.command("north-1", "take", crane(1))
        time.sleep(2)
        name = int(epochs()[0]["epoch"], 16)
        record = port.finish(1)
    sent, epoch = record.sent_epochs[name]["end"]["next"], record.epochs.get(name)
    assert sent > 100 and any(len(it.got) > 100 for it in record.epochs.values() if it is not epoch), (
        "too little was sent"
    )
    lines = [line for line in record.lines(0, 1 << 62, "lost_after_end") if int(line["epoch"], 16) == name]
    told = (epoch.next if epoch else 0) + sum(line["count"] for line in lines)
    print(
        f"The crane numbered {sent} messages in its first epoch. The console {'saw' if epoch else 'never saw'} that epoch, and accounted for {told}."
    )
    return told < sent - 5  # a few may be in hand at the crash


rig.main(play)

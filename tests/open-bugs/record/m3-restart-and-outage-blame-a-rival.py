#!/usr/bin/env python3
"""M3: a centre that is cut off just after a quick restart raises `peer_taken`, although no other process has its key.

With --control, the cut comes a second after the restart."""

import time

import rig


def play():
    with rig.Port({"north-1": [1, 2]}, streams={"commands": rig.STREAMS["commands"]}) as port:
        port.up()
        port.load(lambda *_: 100)
        false = 0
        for _ in range(5):
            time.sleep(1.5)
            port.stop("north-1")
            port.start("north-1")
            time.sleep(1 if rig.CONTROL else 0.05)
            port.cut("north-1")
            time.sleep(2.5)
            port.heal("north-1")
            false += any(line.get("alarm") == "peer_taken" for line in port.lines("north-1"))
        time.sleep(1)
        assert sum(map(bool, port.finish(1).arrived[0])) > 300
    print(f"{false} of 5 restarts raised peer_taken")
    return false


rig.main(play)

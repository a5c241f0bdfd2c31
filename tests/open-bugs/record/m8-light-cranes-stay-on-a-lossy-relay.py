#!/usr/bin/env python3
"""M8: cranes with little traffic stay on a relay that loses 40% for far longer than 2 s, also after a busy neighbour
has left it and named it sick.

With --control the relay becomes 25 ms slower, and loses nothing more."""

import time

import rig


def play():
    with rig.Port(
        {"north-1": [1, 2, 3, 4, 5]}, streams={name: rig.STREAMS[name] for name in ("video", "commands")}, threads=1
    ) as port:
        port.up()
        port.load(lambda stream, n: 20 if stream == "commands" else 2000 if n == 1 else 30)
        time.sleep(4)
        relay = port.relays_in_use("north-1", "5g")[0]
        port.link("5g", relay=relay, **(dict(extra_ms=25) if rig.CONTROL else dict(loss=0.4, burst=20)))
        began, left = rig.now(), {}
        while rig.now() < began + 20 * rig.S and len(left) < 5:
            time.sleep(0.25)
            for n, used in enumerate(port.relays_in_use("north-1", "5g"), 1):
                if used != relay:
                    left.setdefault(n, round((rig.now() - began) / rig.S, 1))
    print("cranes 1 to 5 left after", [left.get(n, "over 20") for n in range(1, 6)], "s")
    return len(left) < 5 or max(left.values()) > 2.6  # the status can be 0.25 s old, and is read as often


rig.main(play)

#!/usr/bin/env python3
"""M7: a crane takes its spare's presence at a relay for its controller's, and so waits at relays that its controller
cannot reach.

Each pool has four relays. The crane's centre loses its routes to the first two of each. With --control the crane has
no spare."""

import time

import rig


def play():
    with rig.Port(
        {"north-1": [1]},
        {} if rig.CONTROL else {"reserve-1": [1]},
        streams={"commands": rig.STREAMS["commands"]},
        relays=4,
        threads=1,
    ) as port:
        port.up()
        port.load(lambda *_: 100)
        for _ in range(2):
            time.sleep(3)
            relays = ", ".join(
                port.address(f"{pool}-{port.relays_in_use('north-1', pool)[0]}", True) for pool in port.pools
            )
            centre = port.address("north-1", True)
            port.nft(
                f"add rule ip t in ip saddr {centre} ip daddr {{ {relays} }} drop; add rule ip t in ip daddr {centre} ip saddr {{ {relays} }} drop"
            )
        began = rig.now()
        time.sleep(20)
        sent, missed = port.finish(1).window(0, began + 2 * rig.S, began + 20 * rig.S)
    print(
        f"from 2 s after the cut, with two sound relays left in each pool, {len(missed)} of {sent} commands were missed"
    )
    assert sent > 1000
    return len(missed) > sent / 20


rig.main(play)

#!/usr/bin/env python3
"""M6: a reload that changes a peer starts no stream before the slowest has ended. With an upload of low priority
waiting, commands stop for over a second.

The crane's `keep_alive` changes three times. With --control the upload is light, so that none of it waits."""

import time

import rig


def play():
    pools = {name: (*pool[:3], 4, *pool[4:]) for name, pool in rig.POOLS.items()}
    with rig.Port(
        {"north-1": [1]},
        streams={name: rig.STREAMS[name] for name in ("commands", "logs")},
        relays=1,
        threads=1,
        pools=pools,
    ) as port:
        port.up()
        port.load(lambda stream, _: 100 if stream == "commands" or rig.CONTROL else 2500)
        reloads = []
        for interval in 240, 230, 220:
            time.sleep(4)
            port.edits["crane-0001"] = lambda text: text.replace(
                "[[peer]]\n", f'[[peer]]\nkeep_alive = "{interval}ms"\n'
            )
            port.write(), reloads.append(rig.now())
            assert port.command("crane-0001", "reload")
        time.sleep(3)
        record = port.finish(1)
    gaps = sorted(len(record.window(0, at, at + 2500 * rig.MS)[1]) * 10 for at in reloads)
    print(
        f"the reloads cost {gaps} ms of commands; the rig stalled for at most {record.stalled(reloads[0], rig.now()):.0f} ms"
    )
    return gaps[1] > 500


rig.main(play)

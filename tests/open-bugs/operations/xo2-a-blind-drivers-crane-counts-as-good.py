#!/usr/bin/env python3
"""XO2. A crane's seconds are all `good` while its driver gets not one picture.

Desk 1 drives crane 1, and desk 2 drives crane 2. Desk 1's player stops reading. The link to desk 2 drops each packet that is long
enough to hold a picture. The control makes desk 1 blind by a firewall before its player, and stops desk 2's process.
"""

import signal
import time

from rig import address, main, need, nft, now

WATCHED_FOR = 15


def play(port, control):
    port.open()
    pairs = [("desk-0001", "crane-0001", "north-1"), ("desk-0002", "crane-0002", "north-2")]
    for desk, crane, host in pairs:
        port.hawser("desk", "control", desk, crane, at=host)
    flow = port.flow(2)
    need(all(flow[desk] for desk, _, _ in pairs), "the desks get nothing at the start")

    if control:
        nft("udp dport 7410 drop")
        port.processes["desk-0002"].send_signal(signal.SIGSTOP)
    else:
        port.deaf.add("desk-0001")
        nft("udp dport 7429 meta length > 260 drop")
    time.sleep(10)
    began, before = now(), [port.seconds(host, crane) for _, crane, host in pairs]
    time.sleep(WATCHED_FOR)

    wrong = []
    for (desk, crane, host), earlier in zip(pairs, before):
        pictures = sum(port.got(desk, began).values())
        need(not pictures, f"{desk} is not blind")
        seconds = {quality: round(count - earlier[quality]) for quality, count in port.seconds(host, crane).items()}
        row = next(
            line for line in port.run("status", f"{address(host)}:9740").stdout.splitlines() if line.startswith(crane)
        )
        alerts = "desk_gets_nothing" in port.troubles(host)
        print(
            f"{desk} read {pictures} pictures. {crane} has {seconds}, `desk_gets_nothing` is {alerts}, and its row is: {' '.join(row.split()[:5])}"
        )
        if seconds["good"] > 1:
            wrong.append(f"{crane} has {seconds['good']} good seconds of {WATCHED_FOR}")
    return wrong and f"{' and '.join(wrong)}, in which its driver got nothing"


main(play)

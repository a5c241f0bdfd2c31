#!/usr/bin/env python3
"""The two relays of a pool are upgraded in turn, as the manual says. The crane's only hop has an MTU of 1,280 all
along.

No message may miss its deadline. In the control, the hop passes 1,500 bytes.
"""

import signal

from rig import CONTROL, Site, main, missed, now, sleep


def play():
    site = Site()
    connection, relays = site.connection(), [site.relay(), site.relay()]
    connection.path(relays, dict(delay=2), dict(delay=23, mtu=1500 if CONTROL else 1280), min_delay="25ms")
    streams = [connection.stream(100), connection.stream(100, back=True)]
    site.start()
    site.wait_for_epochs()
    for stream in streams:
        stream.send(1000, 1300)
    sleep(4)
    site.lag()
    began = now()
    for relay in relays * 2:
        site.stop(relay, signal.SIGTERM)
        site.start(relay)
        sleep(2)
    site.quiet()
    sleep(0.4)
    faults, lag = site.judge(), site.lag()
    before, after = ([missed(it, *times)[0] for it in streams] for times in ((began - 2, began), (began,)))
    print(f"missed {before} before and {after} during the upgrades; the rig stalled for {lag:.0f} ms", *faults)
    assert lag < 30 and not any(before), "the machine stalled"
    return faults or any(after)


main(play)

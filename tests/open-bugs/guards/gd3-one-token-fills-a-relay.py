#!/usr/bin/env python3
"""A relay has room for 100 Mbit/s. One customer has a token for 20 Mbit/s, and lists five paths with it.

A second customer, with 20 Mbit/s too, must still be carried. In the control, the first lists one path.
"""

from rig import CONTROL, Site, drain, main, sleep, udp


def play():
    site, application = Site(), udp()
    relay = site.relay("relay", max_rate="100Mbit/s")
    for node in "a", "b", "c", "d":
        site.end(node)
    first = site.connect(17, "a", "b", [relay] * (1 if CONTROL else 5), "20Mbit/s")
    for peer in first:
        for path in peer["path"]:
            path.update(token=peer["path"][0]["token"], rate="4Mbit/s")
    second = site.connect(99, "c", "d", [relay], "20Mbit/s")
    streams = [site.stream(*it, "commands", deadline="500ms") for it in (first, second)]
    streams = [(gateway, udp(out)) for gateway, out in streams]

    def arrived():
        for _ in range(50):
            for gateway, _ in streams:
                application.sendto(b"hoist", ("127.0.0.1", gateway))
            sleep(0.02)
        sleep(0.2)
        return [len(drain(out)) for _, out in streams]

    site.start("relay", "a", "b")
    site.wait(lambda: arrived()[0], "the first customer is not carried")
    site.start("c", "d")
    counts = [arrived() for _ in range(5)][-1]
    alarms = {it["alarm"] for it in site.lines("c", "alarm")}
    print(f"the first customer got {counts[0]} of 50 messages through, and the second {counts[1]}", *alarms)
    return counts[1] < 25


main(play)

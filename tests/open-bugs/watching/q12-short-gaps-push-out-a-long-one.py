#!/usr/bin/env python3
"""The 150 cranes of a centre have a gap of under 100 ms in each second, for 50 s. Then all have one of 250 ms.
`hawser explain` must have that long
gap of every crane. The control has no short gaps. One process stands for all the cranes."""

import re
import socket

from rig import CONTROL, UP, Links, Site, background, main, now, sleep

CRANES = 150


def many(links, rate):
    site = Site(links, cranes=CRANES)
    peers = [
        site.texts.pop(f"crane-{n}")
        .partition("[[peer]]")[2]
        .replace('"centre"', f'"centre-{n}"\nkey = {{ file = "crane-{n}.key" }}')
        for n in range(1, CRANES + 1)
    ]
    site.texts["cranes"], site.ports["cranes"] = (
        'metrics = "127.0.0.1:9699"\nshared_interface = true\n[[peer]]' + "[[peer]]".join(peers),
        9699,
    )
    site.start()
    site.sinks = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in peers]
    for n, sink in enumerate(site.sinks, 1):
        sink.bind(("127.0.0.1", 12000 + n)), sink.setblocking(False)

    def send():
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        while True:
            for n, sink in enumerate(site.sinks, 1):
                out.sendto(b"status", ("127.0.0.1", 11000 + n))
                try:
                    while sink.recv(100):
                        pass
                except BlockingIOError:
                    pass
            sleep(1 / rate - now() % (1 / rate))

    background(send)
    return site


def gaps(site, n):
    return list(map(int, re.findall(r"(\d+) ms", site.explain("centre", f"crane-{n}"))))


def play():
    links = Links({"5g": (25, 1000)})
    site = many(links, 50)
    sleep(3), links.set(ways=[UP], fade_every=1000, fade=0 if CONTROL else 60), sleep(5 if CONTROL else 50)
    sleep(1.98 - now() % 1), links.set(fade=0, loss=1), sleep(0.25), links.set(loss=0), sleep(6)
    having = sum(any(gap > 180 for gap in gaps(site, n)) for n in range(1, CRANES + 1))
    lines = site.log("centre", "incident")
    print(
        f"{having} of {CRANES} cranes have the long gap. GAPS counts {sum(it['incidents'] for it in site.status('centre')['peers'])} in all;",
        f"the log has {len(lines)}, of which {sum(it['gap_ms'] >= 100 for it in lines)} are of 100 ms or more. Warnings: {open('centre.err').read()[-200:]!r}",
    )
    return having < CRANES


if __name__ == "__main__":
    main(play)

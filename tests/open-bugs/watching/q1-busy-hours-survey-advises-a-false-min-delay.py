#!/usr/bin/env python3
"""A site has two modems, of 25 and 30 ms. The survey runs beside an upload that keeps a queue on the second, at a
busy hour as docs/survey.md
advises. Its `path` lines go into both files as printed. Later the upload is over, the first modem is cut, and the
way to the crane takes 65 ms.
No claim may be above the link's delay, and no command may arrive silently late. The control has no upload."""

import re
import select
import socket
import struct

from rig import CONTROL, DOWN, UP, Links, Site, background, main, now, silently_late, sleep


def transfer(link, way, window, running):
    """Keeps so many full datagrams on their way, as TCP does with its window, and so keeps a queue."""
    near, far = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
    far.bind(("127.0.0.1", 7700 + link))
    sizes, to = {near: 1400 if way == UP else 20, far: 20 if way == UP else 1400}, ("127.0.0.1", 7600 + link)
    for it in sizes:
        it.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)
    newest = answered = 0
    while running:
        while newest - answered < window:
            newest += 1
            near.sendto(struct.pack("Q", newest).ljust(sizes[near]), to)
        ready = select.select([near, far], [], [], 0.3)[0]
        if far in ready:
            data, source = far.recvfrom(2000)
            far.sendto(data[:8].ljust(sizes[far]), source)
        answered = struct.unpack_from("Q", near.recv(2000))[0] if near in ready else answered if ready else newest


def play():
    links, running = Links({"5g": (25, 40), "lte": (30, 10)}), [True]
    links.set("lte", ways=[DOWN], mbit=150), links.set("lte", queue=300)
    if not CONTROL:
        background(transfer, 1, UP, 96, running)
    sleep(2)
    text, crane, centre = links.survey(20)
    running.clear()
    print(text)
    sleep(1)
    site = Site(
        links,
        crane_paths=crane,
        centre_paths=centre,
        keys="",
        initiator="crane" if "crane, the initiator" in text else "centre",
    ).start()
    sleep(0.5)
    commands = site.commands()
    sleep(3), links.set("5g", loss=1), sleep(2), links.set("lte", ways=[DOWN], delay=65)
    began = now()
    sleep(8)
    claim = max(map(float, re.findall(r'min_delay\w* = "([\d.]+)ms"', crane)), default=0)
    return len(silently_late(site, commands, "crane-1", "commands", began)) > 10 or claim > 31


if __name__ == "__main__":
    main(play)

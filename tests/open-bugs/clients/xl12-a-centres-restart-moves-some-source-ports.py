#!/usr/bin/env python3
"""XL12. At each restart of a centre with many cameras, some players get their video from another port.

A centre has 1,000 cranes with `rtp = true`, and nothing else on its host opens a port. It is restarted twice. Each camera
sends a packet in each run, and each player notes its source. CHANGELOG: "A receive gateway sends from the same port in each
run, so GStreamer's `rtpbin` plays on through a reload or a restart." The control has no `rtp`.
"""

import contextlib
import resource
import socket
import struct
import time

from rig import CONTROL, Endpoint, drain, end, file_of, need, now, paced, peer, two_hosts

CRANES = 1000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
centre, crane = two_hosts()
rtp = "" if CONTROL else ", rtp = true"


def text(own, way):
    return file_of(own, None) + "".join(
        peer(
            own,
            f'{way} = [{{ name = "video", gateway = "127.0.0.1:{8000 + 2 * it}", deadline = "500ms"{rtp} }}]',
            f"crane-{it}",
            it + 1,
        )
        for it in range(CRANES)
    )


players = [centre.udp(("127.0.0.1", 8000 + 2 * it)) for it in range(CRANES)]
Endpoint(crane, "crane", text("crane", "send"))
receiver = Endpoint(centre, "centre", text("centre", "receive"))
camera, runs = crane.udp(), []
for run in range(3):
    if run:
        receiver.stop()
        [drain(it) for it in players]
        receiver.start()
    sources, stop = {}, now() + 25
    while len(sources) < CRANES and now() < stop:
        for it in paced(CRANES, 2000):
            if it not in sources:
                camera.sendto(struct.pack(">BBHII", 0x80, 96, run, run, it) + bytes(100), ("127.0.0.1", 8000 + 2 * it))
        time.sleep(0.3)
        for it, player in enumerate(players):
            with contextlib.suppress(BlockingIOError):
                sources[it] = player.recvfrom(2000, socket.MSG_DONTWAIT)[1][1]
    need(len(sources) == CRANES, "some players get nothing")
    runs.append(sources)
moved = [sum(one[it] != other[it] for it in one) for one, other in zip(runs, runs[1:])]
# By chance, one of the few sockets of the paths may take a port.
end(sum(moved) > 4, f"of {CRANES} players, {moved[0]} and {moved[1]} got another source port at the two restarts")

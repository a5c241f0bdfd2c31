#!/usr/bin/env python3
"""A camera has two sources of one payload type. Each must be asked for a keyframe when a player starts.

--control: they have two payload types.
"""

import struct
import time

from rig import CONTROL, Endpoint, background, drain, end, need, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'receive = [{ name = "video", gateway = "127.0.0.1:6000", rtp = true }]',
    'send = [{ name = "video", gateway = "127.0.0.1:5000", rtp = true, rtcp_gateway = "127.0.0.1:5005" }]',
)
requests, out = crane_host.udp(("127.0.0.1", 5005)), crane_host.udp()


def camera():
    for number in range(2000):
        time.sleep(0.01)
        for kind, source in (96, 1), (97 if CONTROL else 96, 2):
            out.sendto(struct.pack(">BBHII", 128, kind, number, number * 900, source) + bytes(100), ("127.0.0.1", 5000))


background(camera)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
time.sleep(1)
need(drain(requests), "the epoch drew no request")
player = centre.udp(("127.0.0.1", 6000), buffer=8 << 20)
time.sleep(3)
need(len(drain(player)) > 300, "the player got too little")
asked = sorted({it[-1] for it in drain(requests)})
end(int(asked != [1, 2]), f"in the player's first 3 s, of the sources 1 and 2 these were asked: {asked}")

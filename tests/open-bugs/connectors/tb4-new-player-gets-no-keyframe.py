#!/usr/bin/env python3
"""The camera is asked for a keyframe "when a player on the gateway's host begins to listen" (cameras.md).

The gateway is a group, which the player joins. --control: it is a port on loopback.
It uses connectors/rig.py.
"""

import struct
import time

from rig import CONTROL, Endpoint, background, drain, end, need, pair_of_files, two_hosts

GROUP = not CONTROL
centre, crane_host, key = two_hosts()
gateway = '"239.1.1.1:6000", interface = "fibre"' if GROUP else '"127.0.0.1:6000"'
files = pair_of_files(
    key,
    f'receive = [{{ name = "video", gateway = {gateway}, rtp = true }}]',
    'send = [{ name = "video", gateway = "127.0.0.1:5000", rtp = true, rtcp_gateway = "127.0.0.1:5005" }]',
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
pictures, camera = crane_host.udp(), crane_host.udp(("127.0.0.1", 5005))


def listen():
    return centre.member("239.1.1.1", 6000, "10.7.0.1") if GROUP else centre.udp(("127.0.0.1", 6000))


@background
def film():
    for number in range(60000):
        pictures.sendto(struct.pack(">BBHI4s", 128, 96, number, number * 1800, b"CAM1"), ("127.0.0.1", 5000))
        time.sleep(0.02)


player, asked = listen(), 0
time.sleep(2)
for _ in range(3):
    player.close()
    time.sleep(1)
    drain(camera)
    player = listen()
    time.sleep(1.5)
    need(drain(player), "no video")
    asked += bool(drain(camera))
end(int(asked < 3), f"the camera was asked for {asked} of 3 new players")

#!/usr/bin/env python3
"""Two streams with `rtp = true` go to players on a LAN: one to an IPv6 group with its interface named, and one to a
broadcast address.

The RTCP of the cameras must reach the players as the RTP does, and no other link. With --control both gateways are
the address of the players.
"""

import socket
import struct
import time

from rig import CONTROL, Endpoint, Host, drain, end, link, need, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
desk = Host()
link("lan", centre, "192.168.1.1/24 fd01::1/64", desk, "192.168.1.2/24 fd01::2/64")
# As where that link has come up first.
centre.sh("ip -6 route add ff00::/8 dev fibre table local metric 1")


def index(host, name):
    with host.inside():
        return socket.if_nametoindex(name)


def listen(host, name, port):
    it = host.udp(("::", port))
    it.setsockopt(
        socket.IPPROTO_IPV6,
        socket.IPV6_JOIN_GROUP,
        socket.inet_pton(socket.AF_INET6, "ff15::1") + struct.pack("I", index(host, name)),
    )
    return it


to = ("[fd01::2]", "192.168.1.2") if CONTROL else (f"[ff15::1%{index(centre, 'lan')}]", "192.168.1.255")


def entries(addresses, port):
    return (
        "["
        + ", ".join(
            f'{{ name = "video{n}", gateway = "{it}:{port + 2 * n}", rtp = true }}' for n, it in enumerate(addresses)
        )
        + "]"
    )


files = pair_of_files(key, "receive = " + entries(to, 6000), "send = " + entries(["127.0.0.1"] * 2, 5000))
players, elsewhere, camera = (
    [listen(desk, "lan", port) for port in range(6000, 6004)],
    listen(crane_host, "fibre", 6001),
    crane_host.udp(),
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
crane.wait_for("new_epoch", 4)
time.sleep(2)
for number in range(20):
    for port in 5000, 5002:
        camera.sendto(struct.pack(">BBHI4s", 0x80, 96, number, 900 * number, b"CAM1"), ("127.0.0.1", port))
        camera.sendto(b"\x80\xc8\0\x06CAM1" + bytes(20), ("127.0.0.1", port + 1))
    time.sleep(0.05)
counts, astray = [len(drain(it)) for it in players], len(drain(elsewhere))
need(counts[0] and counts[2], "the RTP did not arrive")
end(
    1 if astray or not all(counts) else 0,
    f"of 20 RTP and 20 RTCP packets the players got {counts[:2]} at {to[0]}, and {counts[2:]} at {to[1]}; {astray} left by another link",
)

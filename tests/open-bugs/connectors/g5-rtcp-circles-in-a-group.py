#!/usr/bin/env python3
"""An intercom uses one multicast group, which is carried both ways with `rtp = true`.

A talker on the crane sends ten RTP packets and one RTCP report. Each side must see that report once.
With --control the way back uses another group.
"""

import struct
import time

from rig import CONTROL, Endpoint, drain, end, need, now, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
for host in centre, crane_host:
    host.sh(
        "ip link add lan type veth peer name switch; ip address add 192.168.1.1/24 dev lan; ip link set lan up; ip link set switch up; ip route add 239.0.0.0/8 dev lan"
    )
up, down = (
    f'[{{ name = "{name}", gateway = "239.1.1.{n}:5004", rtp = true }}]'
    for name, n in (("up", 1), ("down", 1 + CONTROL))
)
files = pair_of_files(key, f"send = {down}\nreceive = {up}", f"send = {up}\nreceive = {down}")
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 4)
crane.wait_for("new_epoch", 4)
media, reports = (
    [host.member("239.1.1.1", port, "192.168.1.1") for host in (crane_host, centre)] for port in (5004, 5005)
)
talker = crane_host.udp()
for number in range(10):
    talker.sendto(struct.pack(">BBHI4s", 0x80, 0, number, 160 * number, b"TALK") + bytes(160), ("239.1.1.1", 5004))
    time.sleep(0.02)
REPORT = b"\x80\xc8\0\x06TALK" + bytes(20)
talker.sendto(REPORT, ("239.1.1.1", 5005))
counts, stop = [0, 0], now() + 3
while now() < stop:
    time.sleep(0.05)
    counts = [count + drain(it).count(REPORT) for count, it in zip(counts, reports)]
packets = [len(drain(it)) for it in media]
need(counts[1] and packets[1], "the group is not carried")
end(
    1 if max(counts) > 1 or max(packets) > 10 else 0,
    f"in 3 s the crane and the centre saw the one report {counts} times, and {packets} RTP packets",
)

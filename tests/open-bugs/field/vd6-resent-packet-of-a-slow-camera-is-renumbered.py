#!/usr/bin/env python3
"""A camera sends two pictures a second to a desk, of 20 packets each. It sends one packet again 250 ms after its picture,
as for a NACK. The player must get it under its old number, and see no gap. In the control it comes after 100 ms."""

import struct

from rig import CONTROL, Desk, background, centre, need, rtp, sleep, verdict

desk, got = Desk(), []
player, out = centre.socket(("127.0.0.1", 6000)), centre.socket()
sleep(2)
desk.assign(1)


@background
def play():
    while packet := player.recv(2000):
        got.append((int(packet[19:]), struct.unpack_from(">H", packet, 2)[0]))


def send(number):
    out.sendto(rtp(7, number, number // 20 * 45_000) + b"%d" % number, ("127.0.2.1", 7300))


after = 0.1 if CONTROL else 0.25
for picture in range(8):
    for number in range(20):
        send(picture * 20 + number)
    sleep(after)
    if picture == 5:
        send(105)
    sleep(0.5 - after)
need(len(got) == 161, f"{len(got)} of 161 came")
numbers = [(it[1] - got[0][1]) % 2**16 for it in got]
copies = [number for it, number in zip(got, numbers) if it[0] == 105]
gaps = max(numbers) + 1 - len(set(numbers))
verdict(copies[0] == copies[1] and not gaps, f"the packet came as the numbers {copies}; {gaps} numbers never came")

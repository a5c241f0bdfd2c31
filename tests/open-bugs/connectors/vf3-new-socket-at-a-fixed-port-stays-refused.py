#!/usr/bin/env python3
"""The ports of a UDP socket on the console's host are free again "when that socket is closed" (tunnel.md).

A program with a fixed source port opens a socket for each command, and the device acknowledges each. After a release
and a take, the new sockets' commands must arrive. By default it closes each socket as soon as it has sent.
--device: it waits for the answer, but binds to the tunnel's device. --control: it only waits.
--long: it keeps one new socket, whose datagrams fill the MTU, and the first is lost in a cut.
It uses connectors/rig.py.
"""

import contextlib
import socket
import sys
import time

from rig import CONTROL, Endpoint, background, end, need, pair_of_files, two_hosts

BINDS = "--device" in sys.argv and not CONTROL
centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'allowed = ["10.88.0.2"]',
    'allowed = ["10.88.0.1"]',
    'tunnel = { addresses = ["10.88.0.1/24"] }',
    'tunnel = { addresses = ["10.88.0.2/24"] }',
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 6)
crane.wait_for("new_epoch", 6)
device, heard = crane_host.udp(("10.88.0.2", 9600)), []


@background
def serve():
    while True:
        heard.append(device.recvfrom(99))
        device.sendto(*heard[-1])


def command(count):
    heard.clear()
    for _ in range(count):
        with centre.udp(("0.0.0.0", 9600)) as it:
            it.settimeout(0.1)
            if BINDS:
                it.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"hawser0")
            it.sendto(b"lamp on", ("10.88.0.2", 9600))
            if BINDS or CONTROL:
                with contextlib.suppress(OSError):
                    it.recv(99)
        time.sleep(0.1)
    return len(heard)


need(command(5) > 2, "the device was not reached")
console.command("release crane")
console.command("take crane")
time.sleep(1)
if "--long" in sys.argv and not CONTROL:
    kept = centre.udp(("0.0.0.0", 9600))
    crane_host.sh("nft 'table inet t { chain c { type filter hook input priority 0; udp dport 7310 drop; }; }'")
    kept.sendto(bytes(2000), ("10.88.0.2", 9600))
    time.sleep(2)
    crane_host.sh("nft flush ruleset")
    time.sleep(1.5)
    heard.clear()
    for _ in range(40):
        kept.sendto(bytes(2000), ("10.88.0.2", 9600))
        time.sleep(0.1)
    arrived = len(heard)
else:
    arrived = command(40)
end(int(arrived < 38), f"{arrived} of 40 new commands reached the crane")

#!/usr/bin/env python3
"""An application uses an IP protocol without ports, as the swarm's did before 68fac977. Its crane is released and
taken. It then opens a new socket for each request, and some must reach the crane.

--control: there is no release.
"""

import socket
import time

from rig import CONTROL, Endpoint, background, end, need, pair_of_files, two_hosts

PROTOCOL = 253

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
heard = []


def raw(host):
    with host.inside():
        return socket.socket(socket.AF_INET, socket.SOCK_RAW, PROTOCOL)


def serve():
    device = raw(crane_host)
    while True:
        heard.append(device.recv(99))
        device.sendto(b"an answer of the crane", ("10.88.0.1", 0))


def ask(count):
    heard.clear()
    for number in range(count):
        with raw(centre) as client:
            client.sendto(f"{number} is a new request".encode(), ("10.88.0.2", 0))
            time.sleep(0.1)
    return len(heard)


background(serve)
need(ask(5) > 2, "the device was not reached")
if not CONTROL:
    console.command("release crane")
    console.command("take crane")
time.sleep(1)
arrived = ask(50)
end(0 if arrived else 1, f"{arrived} of 50 new requests reached the crane")

#!/usr/bin/env python3
"""A poller at the centre opens a new UDP socket for each poll of two requests, as snmpwalk does. After 8,000 polls,
which may take hours, the crane is released and taken.

A new socket must work after a change of control. With --control there is no release.
"""

import time

from rig import CONTROL, Endpoint, background, end, need, pair_of_files, two_hosts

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
server = crane_host.udp(("10.88.0.2", 161))
background(lambda: [server.sendto(*server.recvfrom(99)) for _ in iter(int, 1)])


def poll():
    with centre.udp() as it:
        it.settimeout(1)
        it.connect(("10.88.0.2", 161))
        try:
            for _ in range(2):
                it.send(b"read")
                it.recv(99)
        except TimeoutError:
            return "silence"
        except ConnectionRefusedError:
            return "refused"
    return "answer"


before = []
for thread in [background(lambda: before.extend([poll() for _ in range(1000)])) for _ in range(8)]:
    thread.join()
need(before.count("answer") > 7900, "the polls failed before the release")
if not CONTROL:
    console.command("release crane")
    console.command("take crane")
time.sleep(1)
refused = [poll() for _ in range(400)].count("refused")
end(1 if refused else 0, f"{refused} of 400 new sockets were refused")

#!/usr/bin/env python3
"""A device on the crane connects to a server at the centre through the tunnel, and waits for its first command.

Control never changes, and nothing restarts. The centre also polls a PLC now and then. After 125 s the command must
still arrive. With --control the server has greeted the device once, at the start. It takes over two minutes.
"""

import time

from rig import CONTROL, Endpoint, end, need, pair_of_files, two_hosts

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
server, plc = centre.server(("10.88.0.1", 4840)), crane_host.server(("10.88.0.2", 502))
device = crane_host.connect(("10.88.0.1", 4840))
accepted = server.accept()[0]
if CONTROL:
    accepted.send(b"hello")
    device.recv(9)
time.sleep(125)
for _ in range(3):
    with centre.connect(("10.88.0.2", 502)) as poll, plc.accept()[0] as polled:
        poll.send(b"read")
        need(polled.recv(9) == b"read", "the poll failed")
try:
    accepted.send(b"STOP")
    outcome = device.recv(9)
except OSError as error:
    outcome = error
time.sleep(0.3)
reasons = {it["reason"] for it in console.lines("refused") + crane.lines("refused")}
end(0 if outcome == b"STOP" else 1, f"the device got {outcome!r}; refused: {reasons or 'nothing'}")

#!/usr/bin/env python3
"""A poller opens one TCP connection for each request, 17,000 in all. The PLC closes each with a reset, as many small
stacks do.

One other connection is idle meanwhile. The peer never has over nine at once, so that one must go on. With --control
the PLC closes with a FIN.
"""

import contextlib
import socket
import struct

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
server = crane_host.server(("10.88.0.2", 22))
idle, shell = centre.connect(("10.88.0.2", 22)), server.accept()[0]
shell.settimeout(3)
idle.send(b"ls")
need(shell.recv(9) == b"ls", "the crane was not reached")
failed = []


def poll(first_port):
    # Many ports, so that few connections have the same two as an earlier one.
    for port in range(first_port, first_port + 85):
        with crane_host.server(("10.88.0.2", port)) as plc:
            plc.settimeout(3)
            for _ in range(25):
                try:
                    with centre.connect(("10.88.0.2", port)) as poller:
                        with plc.accept()[0] as polled:
                            polled.settimeout(3)
                            poller.send(b"read")
                            polled.recv(9)
                            polled.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", not CONTROL, 0))
                        with contextlib.suppress(ConnectionResetError):
                            poller.recv(9)
                except OSError as error:
                    failed.append(error)


for thread in [background(poll, 2000 + 100 * n) for n in range(8)]:
    thread.join()
try:
    idle.send(b"ls")
    outcome = shell.recv(9)
except OSError as error:
    outcome = error
end(0 if outcome == b"ls" else 1, f"the idle connection then carried {outcome!r}; {len(failed)} polls failed")

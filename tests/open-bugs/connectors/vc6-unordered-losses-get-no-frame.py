#!/usr/bin/env python3
"""A framed, unordered stream comes over a path that reorders. Its application on loopback is busy eight times for 5 s.

Messages and losses must cover every number of the epoch, which ends cleanly. With --control the path keeps the order.
"""

import contextlib
import time

from rig import CONTROL, Endpoint, background, drain, end, frame, need, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'send = [{ name = "data", gateway = "127.0.0.1:5000" }]',
    'receive = [{ name = "data", gateway = "127.0.0.1:7400", framed = true, delivery = "unordered" }]',
    crane_address="127.0.0.1",
)
near, far, client = centre.udp(("127.0.0.1", 7310), buffer=4 << 20), centre.udp(("10.7.0.1", 0)), [None]
near.settimeout(0.004)


def forward():
    while True:
        held = []
        with contextlib.suppress(TimeoutError):
            while len(held) < 4:
                data, client[0] = near.recvfrom(2000)
                held.append(data)
        for data in held if CONTROL else reversed(held):
            far.sendto(data, ("10.7.0.2", 7310))
            # The receiver sorts what it reads together.
            time.sleep(0.0003)


background(forward)
background(lambda: [near.sendto(far.recv(2000), client[0]) for _ in iter(int, 1)])
program, source = crane_host.udp(("127.0.0.1", 7400), buffer=212992 // 2), centre.udp()
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch")
got = []
for index in range(20500):
    source.sendto(bytes(1000), ("127.0.0.1", 5000))
    time.sleep(0.002)
    if index % 2500 < 300 or index > 20000:
        got += drain(program)
console.stop()
for _ in range(200):
    got += drain(program)
    time.sleep(0.01)
frames = [frame(it) for it in got]
ended = crane.lines("epoch_ended")[0]
need(ended["clean"] and any(it[0] == 5 for it in frames), "the epoch did not end cleanly")
covered = {n for kind, _, at, count, _ in frames if kind < 3 for n in range(at, at + (1 if kind == 1 else count))}
missing = set(range(ended["next"])) - covered
end(1 if missing else 0, f"{len(missing)} of {ended['next']} numbers have no frame")

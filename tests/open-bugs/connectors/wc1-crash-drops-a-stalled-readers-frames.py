#!/usr/bin/env python3
"""WC1. The program at a framed gateway stalls until its socket is full. Its service is killed and restarted. Each
number of the old epoch must have a frame. --control: the service gets SIGTERM. It belongs in tests/open-
bugs/connectors."""

import signal
import time

from rig import CONTROL, Endpoint, drain, end, frame, need, pair_of_files, two_hosts

COUNT = 400
centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'send = [{ name = "commands", gateway = "127.0.0.1:5000" }]',
    'receive = [{ name = "commands", gateway = "127.0.0.1:6000", framed = true }]',
)
program, out = crane_host.udp(("127.0.0.1", 6000), buffer=212992 // 2), centre.udp()
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch")


def send(count):
    for _ in range(count):
        out.sendto(bytes(100), ("127.0.0.1", 5000))
        time.sleep(0.0005)


send(COUNT)
time.sleep(1.5)
crane.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
logged = crane.lost("commands")
crane.start()
console.wait_for("new_epoch", 2)
frames = []
for _ in range(20):
    frames += map(frame, drain(program))
    send(1)
    time.sleep(0.05)
old = frames[0][1]
need(any(it[0] == 1 and it[1] != old for it in frames), "the stream did not resume")
missing = set(range(COUNT))
for kind, epoch, first, value, _ in frames:
    if epoch == old and kind in (1, 2):
        missing -= set(range(first, first + (1 if kind == 1 else value)))
end(int(bool(missing)), f"{len(missing)} of {COUNT} numbers had no frame; the log has {len(missing & logged)} of those")

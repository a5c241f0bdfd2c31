#!/usr/bin/env python3
"""A ring's reader is paused through two orderly restarts of its service. With --control there is only one."""

import signal
import time

from rig import CONTROL, Endpoint, Program, background, end, file_of, paced, two_hosts

centre, crane = two_hosts()
receiver = Endpoint(centre, "centre", file_of("centre", 'receive = [{ name = "c", ring = true }]'))
sender = Endpoint(crane, "crane", file_of("crane", 'send = [{ name = "c", gateway = "127.0.0.1:5000" }]'))
reader = Program(
    centre, "endpoint = hawser.Endpoint.attach('centre.sock')", "background(read, endpoint.peer('far').receiver('c'))"
)
out = crane.udp()
background(lambda: [out.sendto(b"x", ("127.0.0.1", 5000)) for _ in paced(10**4, 100)])
time.sleep(1)
reader.process.send_signal(signal.SIGSTOP)
for runs_for in [1] if CONTROL else [1, 0.3]:
    receiver.stop()
    receiver.start()
    time.sleep(runs_for)
reader.process.send_signal(signal.SIGCONT)
time.sleep(2)
sender.stop()
time.sleep(0.5)

told, current = set(), None
for it in reader.events():
    current = it["epoch"] if it["kind"] == "NewEpoch" else current
    if it["kind"] in ("Message", "Lost", "LostAfterEnd"):
        numbers = range(*it["numbers"]) if "numbers" in it else [it["seq"]]
        told |= {(it.get("epoch", current), number) for number in numbers}
sent = {(int(it["epoch"], 16), number) for it in sender.all_lines("epoch_ended") for number in range(it["next"])}
end(bool(sent - told), f"{len(sent - told)} of {len(sent)} were never named to the reader")

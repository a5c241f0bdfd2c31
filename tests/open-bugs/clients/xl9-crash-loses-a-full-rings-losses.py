#!/usr/bin/env python3
"""XL9. The losses that wait for a full ring do not outlast a crash, although the sender has them as confirmed.

A viewer on a ring stalls for 4 s under 8 Mbit/s, so its ring fills. Its service is killed and starts again. The viewer then
gets numbers for what was in the ring, and `LostAfterEnd` for the last messages, but nothing for those between.
docs/rings.md: a receiver that stalls "comes back to a range of lost numbers". The control stops the service with SIGTERM.
"""

import signal
import time

from rig import CONTROL, Endpoint, Program, background, end, file_of, need, paced, two_hosts, until

centre, crane = two_hosts()
service = Endpoint(centre, "centre", file_of("centre", 'receive = [{ name = "video", ring = true }]'))
sender = Endpoint(crane, "crane", file_of("crane", 'send = [{ name = "video", gateway = "127.0.0.1:5000" }]'))
viewer = Program(
    centre, "endpoint = hawser.Endpoint.attach('centre.sock'); background(read, endpoint.peer('far').receiver('video'))"
)
out = crane.udp()
background(lambda: [out.sendto(bytes(1200).replace(b"\0", b" "), ("127.0.0.1", 5000)) for _ in paced(12000, 830)])
need(until(lambda: len(viewer.events("Message")) > 300), "no messages come")
viewer.process.send_signal(signal.SIGSTOP)
time.sleep(4)
service.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
viewer.process.send_signal(signal.SIGCONT)
service.start()
sender.wait_for("epoch_ended")
need(until(lambda: len(viewer.events("NewEpoch")) > 1), "no new epoch")
time.sleep(1.5)
ended, told, current = sender.lines("epoch_ended")[0], set(), None
for it in viewer.events():
    current = it["epoch"] if it["kind"] == "NewEpoch" else current
    if it["kind"] in ("Message", "Lost", "LostAfterEnd") and it.get("epoch", current) == int(ended["epoch"], 16):
        told |= set(range(*it["numbers"])) if "numbers" in it else {it["seq"]}
missing = set(range(ended["confirmed"])) - told
print(
    f"the sender has sent {ended['next']}, and has {ended['confirmed']} as confirmed. The viewer had",
    [
        {key: it[key] for key in it if key in ("kind", "next", "numbers")}
        for it in viewer.events("Lost", "EpochEnded", "LostAfterEnd")
    ][-6:],
)
end(bool(missing), f"{len(missing)} confirmed numbers were neither delivered nor reported to the viewer")

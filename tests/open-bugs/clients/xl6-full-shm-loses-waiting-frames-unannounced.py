#!/usr/bin/env python3
"""XL6. With /dev/shm full or read-only, a crash loses the numbers that the gateway owes, and nothing has warned of that.

A framed reader stalls, so its messages become losses, and the sender is told so. The service is killed and starts again.
CHANGELOG: "The frames that wait for a stalled reader outlast a crash." The script also accepts an alarm or a warning.
With --read-only the directory is read-only. The control has room in it.
"""

import re
import signal
import sys
import time

from rig import CONTROL, LOST, LOST_AFTER_END, MESSAGE, Endpoint, drain, end, file_of, frame, need, paced, two_hosts

centre, crane = two_hosts()
if not CONTROL:
    centre.sh(
        "mount -o remount,ro /dev/shm"
        if "--read-only" in sys.argv
        else "mount -o remount,size=64k /dev/shm; head -c 65536 /dev/zero >/dev/shm/other"
    )
application = centre.udp(("127.0.0.1", 6000), 50_000)
receiver = Endpoint(
    centre,
    "centre",
    file_of("centre", 'receive = [{ name = "status", gateway = "127.0.0.1:6000", framed = true, checked = true }]'),
)
sender = Endpoint(crane, "crane", file_of("crane", 'send = [{ name = "status", gateway = "127.0.0.1:5000" }]'))
sender.wait_for("new_epoch")
time.sleep(0.3)
out = crane.udp()
for _ in paced(400, 200):
    out.sendto(bytes(200), ("127.0.0.1", 5000))
time.sleep(2)
warnings = [it["alarm"] for it in receiver.lines("alarm")] + re.findall(
    ".*(?:shm|note|sav|memory|crash).*", open("centre.err").read()
)
receiver.stop(signal.SIGKILL)
receiver.start()
sender.wait_for("epoch_ended")
frames = [frame(it) for _ in paced(10, 5) for it in drain(application)]
first = sender.lines("epoch_ended")[0]
told = {
    n
    for kind, epoch, number, value, _ in frames
    if epoch == int(first["epoch"], 16) and kind in (MESSAGE, LOST, LOST_AFTER_END)
    for n in range(number, number + (1 if kind == MESSAGE else value))
}
missing = set(range(first["confirmed"])) - told
need(first["confirmed"] == 400 and told, "the sender has not had all its outcomes")
print(f"the sender has 400 confirmed, and the reader has frames for {len(told)}; alarms and warnings: {warnings}")
end(bool(missing) and not warnings, f"{len(missing)} confirmed numbers never got a frame")

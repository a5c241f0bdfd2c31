#!/usr/bin/env python3
"""ZL9. A service that starts at once after a young one's death can run for good with no notes, and says nothing.

A centre crashes, its next run is killed as soon as it is ready, and a third starts at once. The kernel frees the dead one's
memory a little later, and that mapping holds the lock on the notes. The third run then names nothing of the first crash, and
its own crash, a second later, leaves no numbers either. docs/log.md: "The next run ... reports them". The control waits 0.3 s before the third.
"""

import signal
import time

from rig import (
    CONTROL,
    LATE,
    LOST,
    LOST_AFTER_END,
    MESSAGE,
    Endpoint,
    background,
    end,
    file_of,
    frame,
    listen,
    need,
    paced,
    two_hosts,
)

centre, crane = two_hosts()
got = listen(centre.udp(("127.0.0.1", 6000), 32 << 20))
receiver = Endpoint(
    centre,
    "centre",
    file_of("centre", 'receive = [{ name = "status", gateway = "127.0.0.1:6000", framed = true, checked = true }]'),
)
sender = Endpoint(crane, "crane", file_of("crane", 'send = [{ name = "status", gateway = "127.0.0.1:5000" }]'))
sender.wait_for("new_epoch")
out, without = crane.udp(), 0
background(lambda: [out.sendto(b"x" * 100, ("127.0.0.1", 5000)) for _ in paced(10**6, 200)])
for _ in range(12):
    time.sleep(1)
    without += "hawser-notes" not in open(f"/proc/{receiver.process.pid}/maps").read()
    # So that the short run has no epoch.
    crane.firewall("iifname fibre drop")
    receiver.stop(signal.SIGKILL), receiver.start(), receiver.stop(signal.SIGKILL)
    time.sleep(0.3 * CONTROL)
    receiver.start()
    crane.no_firewall()
    receiver.wait_for("new_epoch")
time.sleep(1.5)
told = {}
for kind, epoch, number, value, _ in (frame(it[1]) for it in got):
    told.setdefault(epoch, set()).update(
        [number] if kind == MESSAGE else range(number, number + value) if kind in (LOST, LATE, LOST_AFTER_END) else ()
    )
missing = [len(set(range(it["next"])) - told.get(int(it["epoch"], 16), set())) for it in sender.lines("epoch_ended")]
need(len(missing) >= 10, "too few epochs")
end(
    without > 0 and max(missing) > 0,
    f"{without} of 12 runs had no notes; the messages with no number in each epoch: {missing}",
)

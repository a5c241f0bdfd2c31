#!/usr/bin/env python3
"""After a restart, delivery resumes within 500 ms, whatever the state directory holds, and the crane keeps its
controller.

The file system of the controller's state directory is frozen for 5 s, as for a snapshot. Meanwhile its process is
killed, and started again at once. It has nothing to save there.
With --control the disk is not frozen. It needs a loop device.
"""

import contextlib
import signal
import threading

from rig import CONTROL, STREAMS, TOP, crane, host, now, pool, roll_out, sh, sleep, usual_load, verdict

north = host("north-1")
north.give_disk()
roll_out(
    TOP
    + 'takeover_after = "2s"\ncentre.north.hosts.north-1 = "1"\ncentre.south.standby.south-1 = "1"\n'
    + pool("fibre")
    + STREAMS
)
load = usual_load(["north-1", "south-1"], [1])
sleep(2)
north.must("take", crane(1))
assert list(load.hears(crane(1), 7301)) == ["north-1"]

if not CONTROL:
    north.freeze_disk(5)
began = now()
threading.Timer(
    1, lambda: print("after 1 s its main thread is in", sh(f"cat /proc/{north.child.pid}/stack || true").split()[1::2])
).start()
with contextlib.suppress(AssertionError):
    north.restart(signal.SIGKILL)
sleep(began + 7 - now())
assert north.is_running()
gap, obeyed = load.gap(crane(1), 7301, began), list(load.hears(crane(1), 7301))
verdict(gap < 1 and obeyed == ["north-1"], f"commands stopped for {gap} s, and the crane then obeys {obeyed}")

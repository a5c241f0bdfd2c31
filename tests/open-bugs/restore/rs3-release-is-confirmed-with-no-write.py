#!/usr/bin/env python3
"""A crane with no list confirms a release only when that is on its disk, so it holds after a boot.

The crane's state directory is saved, and it is released. The copy is unpacked while it runs. The operator knows that
this may have
removed the release, and gives it again, at a console that has just started and has not yet heard the crane.
That is confirmed. The crane then stops cleanly, and boots, with no further change to its disk.
With --control the first release is left out.
"""

import threading

from rig import CONTROL, STREAMS, TOP, crane, host, pool, roll_out, sh, sleep, until, usual_load, verdict

roll_out(TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS)
load, north, it = usual_load(["north-1"], [1]), host("north-1"), host(crane(1))
assert until(lambda: load.hears(crane(1), 7301))
north.must("release", crane(1)), north.must("take", crane(1))
sh(f"tar -C {it.state} -cf backup.tar .")
if not CONTROL:
    north.must("release", crane(1))
sh(f"tar -C {it.state} -xf backup.tar")
sh("ip -n north-1 route add blackhole 10.1.0.1")
north.restart()
threading.Timer(0.5, sh, ["ip -n north-1 route delete blackhole 10.1.0.1"]).start()
again = north.hawser("release", crane(1))
print(again.stdout + again.stderr)
if again.returncode and not CONTROL:
    verdict(True, "the second release is not confirmed")
sleep(2)
assert not load.hears(crane(1), 7301)
north.boot(), it.boot()
sleep(3)
heard = load.hears(crane(1), 7301)
verdict(not heard, f"after a confirmed release and a boot, the crane obeys {heard or 'nobody'}")

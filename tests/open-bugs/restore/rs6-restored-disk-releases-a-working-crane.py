#!/usr/bin/env python3
"""No restored disk releases a crane (CHANGELOG), and a restart of its process keeps its controller.

A crane with no list is released for the night, when its state directory is saved. It is taken again. The copy is
then restored, and its service restarted, with no boot.
With --control the copy is made before the release.
"""

from rig import CONTROL, STREAMS, TOP, crane, host, pool, roll_out, sh, sleep, until, usual_load, verdict

roll_out(TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS)
load, north, it = usual_load(["north-1"], [1]), host("north-1"), host(crane(1))


def save():
    return sh(f"tar -C {it.state} -cf backup.tar .")


assert until(lambda: load.hears(crane(1), 7301))
north.must("release", crane(1)), north.must("take", crane(1))
save()
north.must("release", crane(1))
if not CONTROL:
    save()
sleep(2)
print(north.must("take", crane(1)))
assert load.hears(crane(1), 7301)

it.stop()
sh(f"tar -C {it.state} -xf backup.tar")
it.start()
sleep(4)
heard = load.hears(crane(1), 7301)
verdict(
    bool(heard),
    f"after the restart the crane obeys {heard or 'nobody'}; its alarms are {[line['alarm'] for line in it.events('alarm')]}",
)

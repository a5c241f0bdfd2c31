#!/usr/bin/env python3
"""D15. Six cranes send video to a thread that has a third of a core and is half full, and seven more are parked.
For 8 s one of the six sends 150,000 short messages a second.

From 1 s on, the other five must miss under 1%, and every loss must be reported within 100 ms of its deadline.
In the control no crane runs away. Set RATE higher on a much quicker core.
"""

import os
import subprocess

from rig import CONTROL, Site, centre, main, missed, now, overdue, own_core, sleep


def play():
    site = Site()
    crane = centre(site, cranes=13, deadline=60, paths=3)[2]
    crane.peers[0]["public_key"] = site.key("c")
    site.files["b"]["peer"].remove(crane.peers[1])
    site.files["c"]["peer"].append(crane.peers[1])
    own_core(site, "a")
    site.start()
    site.wait_for_epochs()
    for _ in range(2):
        subprocess.Popen([*site.pinned, "timeout", "20", "sh", "-c", "while :; do :; done"])
    for stream in site.streams:
        stream.send(*((3000, 1200, 100) if stream.id < 6 else (150, 100, 1)))
    sleep(2)
    assert not site.lines("a", "alarm"), "it is overloaded already"
    runaway, began = site.streams[2], now()
    site.lag()
    if not CONTROL:
        runaway.send(int(os.environ.get("RATE", 150_000)), 20, burst=50)
    sleep(8)
    site.quiet()
    sleep(1)
    lag, faults = site.lag(), site.judge()
    counts = [missed(it, began + 1) for it in site.streams[:6] if it is not runaway]
    slow = sum(delay > 0.1 for it in site.streams for delay in overdue(it, began + 1))
    print("the neighbours missed", ", ".join(f"{lost / sent:.1%}" for lost, sent in counts))
    print(f"{slow} losses were reported over 100 ms late; the rig stalled for {lag:.0f} ms", *faults)
    assert lag < 40, "the machine stalled"
    return faults or slow or any(lost > sent / 100 for lost, sent in counts)


main(play)

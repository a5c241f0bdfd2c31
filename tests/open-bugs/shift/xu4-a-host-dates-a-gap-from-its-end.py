#!/usr/bin/env python3
"""XU4. The host dates a crane's gap in commands from its end, so `hawser explain --at` finds nothing at the true time.

Desk 1 drives crane 1, and stands still for 4 s. The script compares the gap that the crane's reader had with the host's
incident for that crane, which is the only one that names the desk and its operator. In the control the crane stands still.
"""

import signal
import time

from rig import main, need, now, seconds, wait_for


def play(port, control):
    port.open()
    port.seat(1, 1)
    time.sleep(2)
    since, who = now(), "crane-0001" if control else "desk-0001"
    port.signal(who, signal.SIGSTOP)
    time.sleep(4)
    port.signal(who, signal.SIGCONT)
    need(wait_for(lambda: port.drives(1, 1)), "the drive has not resumed")
    time.sleep(4)
    first, last = port.longest_gap("crane-0001", since)
    lines = [it for it in port.log("north-1", "incident", since) if it["peer"] == "crane-0001"]
    need(lines and last - first > 3.5, "there was no gap, or no incident")
    line = max(lines, key=lambda it: it["gap_ms"])
    late = seconds(line["began"]) - first
    print(f"the crane had no commands for {last - first:.2f} s")
    print(f"the incident, {line['cause']}, begins {late:.2f} s after that began, and lasts {line['lasted_ms']} ms")
    middle = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime((first + last) / 2))
    done = port.run("explain", "crane-0001", "--at", middle, cwd="north-1")
    print("explain, at the middle of the gap:", (done.stdout + done.stderr).splitlines()[0])
    if late > 2:
        return f"the host dates the gap {late:.1f} s late, when the commands flowed again"


main(play)

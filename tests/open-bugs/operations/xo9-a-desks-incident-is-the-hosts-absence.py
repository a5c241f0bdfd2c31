#!/usr/bin/env python3
"""XO9. After a takeover, a desk logs no incident until the dead host is back. It then gives that host's whole absence as its gap.

Desk 1 drives crane 1, and desk 2 has no crane. north-1 is killed, and desk 1 follows to north-2 in under three seconds. north-1
starts again after 20 s. The control stops north-1 for one second with SIGSTOP, which moves no crane.
"""

import signal
import time

from rig import main, need, now


def incidents(port, name, since):
    return [line["gap_ms"] for line in port.log(name, "incident") if line["time_ns"] > since * 1e9]


def play(port, control):
    port.open()
    port.hawser("desk", "control", "desk-0001", "crane-0001", at="north-1")
    time.sleep(3)
    began = now()
    if control:
        port.processes["north-1"].send_signal(signal.SIGSTOP)
        time.sleep(1)
        port.processes["north-1"].send_signal(signal.SIGCONT)
    else:
        port.stop("north-1", signal.SIGKILL)
    time.sleep(20)
    need(port.flow()["desk-0001"], "the desk has not followed")
    early = incidents(port, "desk-0001", began)
    if not control:
        port.start("north-1")
    time.sleep(4)

    times = [it.at for it in port.frames["desk-0001"] if it.kind == "message" and it.at > began - 1]
    gap = round(1000 * max(later - earlier for earlier, later in zip(times, times[1:])))
    logged, idle = incidents(port, "desk-0001", began), incidents(port, "desk-0002", began)
    print(
        f"the player's gap was {gap} ms. The desk's incidents after 20 s: {early}; at the end: {logged}. The idle desk's: {idle}"
    )
    wrong = []
    if not early:
        wrong.append("the gap has no incident 17 s after its end")
    if max(logged, default=0) > gap + 2000:
        wrong.append(f"the incident gives {max(logged)} ms for a gap of {gap} ms")
    if max(idle, default=0) > 10_000:
        wrong.append(f"a desk with no crane logs a gap of {max(idle)} ms")
    return "; ".join(wrong)


main(play)

#!/usr/bin/env python3
"""TA7. An overloaded thread keeps some streams whole, those of the most important crane first (P32, P112).

Ten cranes send the same video to a host with a part of a core. Crane 1 is in `important_cranes`, and the only desk
controls it. Nobody watches the others. With --control the video ends at the host. It uses desks/rig.py, and three cores.
"""

import os
import socket
import subprocess
import sys

from rig import Terminal, crane, desk, main, need, now, sleep, udp

CRANES, BURST, NICE = 10, int(os.environ.get("BURST", 20)), int(os.environ.get("NICE", 11))


def blast(t):
    out, due = udp(), now()
    out.setsockopt(socket.SOL_UDP, 103, 1000)  # UDP_SEGMENT
    while True:
        for number in range(1, CRANES + 1):
            out.sendto(f"crane 0 {now()} ".encode().ljust(1000) * BURST, t.address(crane(number), "video"))
        due += 0.005
        sleep(max(0, due - now()))


def play(control):
    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, need(others, "it needs more cores"))
    t = Terminal(cranes=CRANES, desks=1, watchers=0, crane_delay=0)
    t.inventory |= dict(important_cranes=["1"], take_waiting=None, clock_error="100us")
    t.inventory["centre"] = dict(north=dict(hosts={"north-1": f"1-{CRANES}"}, threads=1))
    t.inventory["pool"][0]["rate"] = "300Mbit/s"
    if control:
        t.inventory["stream"][0] |= dict(desk_gateway=None, centre_gateway_base="127.0.0.1:9000")
        t.record(("127.0.0.1", 9001), t.frames[desk(1), "video"])
    t.start().must(t.assign("north-1", desk(1), crane(1)))
    for thread in map(int, os.listdir(f"/proc/{t.processes['north-1'].pid}/task")):
        os.sched_setaffinity(thread, [core])
        os.setpriority(os.PRIO_PROCESS, thread, NICE)
    if not os.fork():
        blast(t)

    def share():
        since = now()
        sleep(1)
        return round(len(t.got(desk(1), "video", since)) / (now() - since) / (200 * BURST), 2)

    sleep(2)
    need(share() > 0.9, "the video is not whole before the overload")
    since = now()
    t.started.append(subprocess.Popen(["taskset", "-c", str(core), sys.executable, "-c", "while True: pass"]))
    shares = [share() for _ in range(8)][2:]
    paused = [it["peer"] for it in t.log("north-1", "alarm", since=since) if it["alarm"] == "overloaded"]
    print("`overloaded`, in order:", list(dict.fromkeys(need(paused, "the host was not overloaded"))))
    lost = [it for it in t.log("north-1", "lost", "lost_among", since=since + 2) if it["stream"] == "video"]
    lost = [sum(it.get("lost", it["count"]) for it in lost if it["peer"] == crane(n + 1)) for n in range(CRANES)]
    print("the host got of each crane:", [round(max(0, 1 - it / (1200 * BURST)), 2) for it in lost])
    print(said := f"the application got of crane 1, in each second: {shares}")
    return [said] * (sum(shares) / len(shares) < 0.5)


main(play)

#!/usr/bin/env python3
"""A watcher of video that comes in bursts stalls for 60 ms, and is killed as it catches up. It is started and assigned
again, 60 times. Each number below a reported one must be in a frame or in a line of its log.

With --control it gets SIGTERM.
"""

import collections
import random
import signal
from pathlib import Path

from rig import AFTER_END, LOST, MESSAGE, A, Later, Port, Slow, crane, desk, main, sleep, sock, until


def camera(out):
    while True:
        for _ in range(60):
            out.sendto(bytes(100), ("127.0.0.1", 7300))
        sleep(0.02)


def holes(port):
    told = collections.defaultdict(set)
    for it in list(port.got[desk(1)]):
        if it.kind in (MESSAGE, LOST, AFTER_END):
            told[it.epoch].update(range(it.number, it.number + (1 if it.kind == MESSAGE else it.value)))
    for it in port.log(desk(1), "unreported", "lost", "lost_earlier", "lost_after_end"):
        if (epoch := int(it["epoch"], 16)) in told:
            told[epoch].update(range(it["first"], it["first"] + min(it["count"], 10**5)))
    return [count for it in told.values() if (count := len(set(range(max(it, default=0))) - it))]


def watch(port):
    since = len(port.got[desk(1)])
    until(lambda: port.assign(A, 1, 1, "watch").status == 200, 10, "the desk is assigned")
    until(lambda: any(it.kind == MESSAGE for it in port.got[desk(1)][since:]), 5, "the desk has video")
    sleep(0.3 + random.random() / 20)


def play(control):
    port = Port({A: [1]}, desks=[1], direct=[], tunnel="", takeover=None, deadline="500ms")
    port.quiet.update(port.ends)
    port.up()
    Later(camera, sock(crane(1)))
    for _ in range(60):
        watch(port)
        port.processes[desk(1)].send_signal(signal.SIGSTOP)
        sleep(0.06)
        port.processes[desk(1)].send_signal(signal.SIGCONT)
        sleep(random.random() * 0.003)
        port.stop(desk(1), signal.SIGTERM if control else signal.SIGKILL)
        port.start(desk(1))
        sleep(0.2)
    watch(port)
    # The application's socket has port 7400, and the last column counts its drops.
    sockets = Path(f"/proc/{port.processes[desk(1)].pid}/net/udp").read_text().splitlines()
    if any(it.split()[1].endswith(f":{7400:04X}") and it.split()[-1] != "0" for it in sockets):
        raise Slow("the rig's socket has overflowed")
    found = holes(port)
    return found and f"numbers in no frame and no line, by epoch: {found}"


main(play)

"""Two small programs that `cases/port.py` runs as processes. Each stops by itself.

load.py send SECONDS PER_SECOND PORT...   sends so many messages of 300 bytes to each port
load.py watch SECONDS                     prints when its core did not run it, although it has real-time priority
"""

import os
import socket
import sys
import time

UDP_SEGMENT, SIZE, STALL = 103, 300, 0.010


def send(seconds: float, per_second: float, *ports: float) -> None:
    out, began, sent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time(), 0
    out.setsockopt(socket.SOL_UDP, UDP_SEGMENT, SIZE)
    while sent < int(seconds * per_second):
        count = min(int((time.time() - began) * per_second) - sent, 60)
        for port in ports if count else []:
            out.sendto(bytes(SIZE * count), ("127.0.0.1", int(port)))
        sent += count
        time.sleep(0.001)


def watch(seconds: float) -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    began = last = time.time()
    while last < began + seconds:
        time.sleep(0.004)
        before, last = last + 0.004, time.time()
        if last - before > STALL:
            print(before, last, flush=True)


if sys.argv[1] == "send":
    send(*map(float, sys.argv[2:]))
else:
    watch(float(sys.argv[2]))

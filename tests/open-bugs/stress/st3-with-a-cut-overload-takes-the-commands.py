#!/usr/bin/env python3
"""ST3. With the fibre cut, a receiver that is a little overloaded loses commands of high priority, and keeps no video whole.

A real-time program takes 70% of the receiver's core, in pieces of 0.35 ms. Cranes are added until it pauses streams.
With --control the fibre stays up. With --deadline-80 it is cut, and messages have as much time to spare as on the fibre.
Needs root, cc, four idle cores and $HAWSER, and takes 10 to 40 s."""

import json
import os
import subprocess
import sys
import tempfile
import time

HOG = """#include <time.h>
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main(void) {
    for (long t = now(), end = t + 8000000000L; t < end;) {
        while (now() < t + 350000) {}
        t += 500000;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){t / 1000000000, t % 1000000000}, 0);
    }
}"""
BURSTS = 'loss = 0.05, burst_packets = 20, burst_shape = "fixed"'
PATHS = [
    ("fibre", 45, 2, "6, loss = 0.0001"),
    ("5g", 40, 5, f"20, jitter_ms = 2, {BURSTS}"),
    ("microwave", 30, 10, f"30, jitter_ms = 1, {BURSTS}"),
]
own, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
folder = tempfile.TemporaryDirectory()
subprocess.run(["cc", "-O2", "-xc", "-o", f"{folder.name}/hog", "-"], input=HOG, text=True, check=True)


def play(cranes):
    text = f"""about = "ST3"\nseed = {int(time.time())}\nseconds = 8\ndeadline_ms = {80 if "--deadline-80" in sys.argv else 60}
expect = {{ from_s = 3, on_time = 0.0 }}
[[streams]]\ncount = {cranes}\ntraffic = "console"\npps = 2000\nbytes = 1200
also = [{{ name = "commands", priority = "high", traffic = "steady", pps = 100, bytes = 64 }}]\n"""
    for name, rate, near, far in PATHS:
        text += f'[[paths]]\nname = "{name}"\nrate_mbit = {rate}\nnear = {{ delay_ms = {near}, rate_mbit = 25000, shared = true }}\nfar = {{ delay_ms = {far} }}\n'
    open(f"{folder.name}/s.toml", "w").write(
        text + '[[faults]]\ndo = "cut"\npath = "fibre"\nat_s = 1\n' * ("--control" not in sys.argv)
    )
    lab = subprocess.Popen(
        [os.environ["HAWSER"], "lab", f"{folder.name}/s.toml", "--pps-per-thread", "1000000", "--json"],
        stdout=subprocess.PIPE,
    )
    time.sleep(1)
    children = [
        int(it)
        for task in os.listdir(f"/proc/{lab.pid}/task")
        for it in open(f"/proc/{lab.pid}/task/{task}/children").read().split()
    ]
    _sender, receiver = sorted(it for it in children if b"\0endpoint\0" in open(f"/proc/{it}/cmdline", "rb").read())
    subprocess.run(["taskset", "-apc", str(own), str(receiver)], check=True, capture_output=True)
    subprocess.run(["taskset", "-c", str(own), "chrt", "-f", "1", f"{folder.name}/hog"], check=True)
    return json.loads(lab.communicate()[0])


for cranes in 10, 13, 16, 20:
    report = play(cranes)
    missed = 100 - 100 * report["also"]["commands"]["on_time"]
    print(
        f"{cranes} cranes, from 3 s on: {100 - 100 * report['on_time']:.1f}% of the video missed, {report['whole_streams']} streams whole, {missed:.2f}% of the commands missed"
    )
    if report["alarms"].get("overloaded") and report["on_time"] < 0.95:
        sys.exit(int(missed > 1))
print("the receiver was never overloaded")
sys.exit(3)

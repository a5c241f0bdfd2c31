#!/usr/bin/env python3
"""ST4. An overloaded relay keeps few connections whole, or none, also after its first two seconds.

A real-time program takes 85% of the core of the only path's relay. Cranes are added until a tenth of the video misses.
With --control the relay has its whole core. Needs root, cc, four idle cores and $HAWSER, and takes 10 to 40 s."""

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
        while (now() < t + 425000) {}
        t += 500000;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){t / 1000000000, t % 1000000000}, 0);
    }
}"""
own, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
folder = tempfile.TemporaryDirectory()
subprocess.run(["cc", "-O2", "-xc", "-o", f"{folder.name}/hog", "-"], input=HOG, text=True, check=True)


def play(cranes):
    text = f"""about = "ST4"\nseed = {int(time.time())}\nseconds = 8\ndeadline_ms = 60
expect = {{ from_s = 3, on_time = 0.0 }}
[[streams]]\ncount = {cranes}\ntraffic = "console"\npps = 2000\nbytes = 1200
[[paths]]\nname = "fibre"\nrate_mbit = 45\nnear = {{ delay_ms = 2 }}\nfar = {{ delay_ms = 6, loss = 0.0001 }}\n"""
    open(f"{folder.name}/s.toml", "w").write(text)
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
    relay = next(it for it in children if b"\0relay\0" in open(f"/proc/{it}/cmdline", "rb").read())
    subprocess.run(["taskset", "-apc", str(own), str(relay)], check=True, capture_output=True)
    if "--control" not in sys.argv:
        subprocess.run(["taskset", "-c", str(own), "chrt", "-f", "1", f"{folder.name}/hog"], check=True)
    return json.loads(lab.communicate()[0])


for cranes in [28] if "--control" in sys.argv else [22, 28, 36]:
    report = play(cranes)
    print(
        f"{cranes} cranes, from 3 s on: {100 - 100 * report['on_time']:.1f}% missed, {report['whole_streams']} streams whole, the longest gap {report['longest_gap_ms']:.0f} ms; "
        f"the senders put out {report['sender_ratio']:.2f} bytes for each of the video's"
    )
    if report["on_time"] < 0.9:
        sys.exit(int(report["whole_streams"] < cranes / 4))

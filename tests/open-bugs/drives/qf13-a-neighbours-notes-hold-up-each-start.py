#!/usr/bin/env python3
"""Two containers share /dev/shm, and each has its own file at the same path. The second must be ready within a second.

With --control the paths differ.
"""

import os
import subprocess

from rig import HAWSER, main, now


def start(name, file, port):
    subprocess.run([HAWSER, "init", name], check=True, capture_output=True)
    text = open(f"{name}/receiver.toml").read().replace(":73", f":{port}")
    open(os.open(f"{name}/{file}", os.O_WRONLY | os.O_CREAT, 0o600), "w").write(text)
    script = f"mount --bind {name} etc && exec {HAWSER} endpoint etc/{file}"
    process = subprocess.Popen(["unshare", "-m", "sh", "-c", script], stdout=subprocess.PIPE)
    assert b"ready" in process.stdout.readline()
    return process


def play(control):
    os.mkdir("etc")
    _running = start("one", "main.toml", 73)
    began = now()
    _second = start("two", "other.toml" if control else "main.toml", 74)
    return now() - began > 1 and f"the second was ready after {now() - began:.1f} s"


main(play)

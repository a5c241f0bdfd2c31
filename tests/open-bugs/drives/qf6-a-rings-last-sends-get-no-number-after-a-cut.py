#!/usr/bin/env python3
"""A directly driven crane sends video through a ring. It is cut off, and its service then hangs and is killed. Each desk
must get a number for every send that has succeeded.

With --control there is no cut.
"""

import contextlib
import importlib
import os
import shutil
import signal
import struct
import sys

from rig import FIELD, HAWSER, A, Port, crane, desk, main, now, sleep


def library():
    shutil.copytree(os.environ["PROJECT"] + "/bindings/python/python/hawser", "lib/hawser")
    os.symlink(os.path.dirname(HAWSER) + "/lib_native.so", "lib/hawser/_native.abi3.so")
    sys.path.insert(0, os.path.abspath("lib"))
    return importlib.import_module("hawser")


def play(control):
    hawser, edits = library(), {crane(1): lambda it: it.replace('gateway = "127.0.0.1:7300"', "ring = true")}
    port = Port({A: [1]}, desks=[1, 3], direct=[1], tunnel="", takeover=None, edits=edits)
    port.shape(port.ways(crane(1), FIELD), delay=0.02)
    port.quiet.add(crane(1))
    port.up()
    assert port.assign(A, 1, 1).status == port.assign(A, 3, 1, "watch").status == 200
    endpoint = hawser.Endpoint.attach(f"{crane(1)}/{crane(1)}.sock")
    video, sent = endpoint.peers()[0].sender("video"), []

    def send(count):
        for _ in range(count):
            with contextlib.suppress(hawser.Error):
                sent.append(video.send(struct.pack("!IId", 0, len(sent), now())))
            sleep(0.01)

    sleep(1)
    send(100)
    way = [] if control else port.ways(crane(1), FIELD)
    port.cut(way)
    send(60)
    port.processes[crane(1)].send_signal(signal.SIGSTOP)
    send(70)
    port.stop(crane(1))
    port.start(crane(1))
    sleep(0.5)
    port.cut(way, -1)
    sleep(3)
    send(100)
    sleep(2)
    port.stop(crane(1), signal.SIGTERM)
    sleep(1)
    short = {desk(it): len(sent) - port.numbers(desk(it)) for it in (1, 3)}
    return ", ".join(f"{name} has no number for {count}" for name, count in short.items() if count > 0)


main(play)

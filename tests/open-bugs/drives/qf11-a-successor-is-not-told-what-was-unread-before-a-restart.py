#!/usr/bin/env python3
"""A crane's program reads commands from a ring, and hangs after 50. The service is restarted in order, and the program is
then killed and started again. Its successor must get the numbers of what was left unread.

With --control the service only reloads that stream.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from rig import HAWSER, A, Port, confirmed, crane, desk, main, sleep, until

# Prints each number that it is given, with its epoch, and hangs at the one in its argument.
READER = """
import sys, time, hawser
endpoint, epoch = hawser.Endpoint.attach("crane-0001/crane-0001.sock"), None
commands = endpoint.peers()[0].receiver("commands")
print("attached")
for it in commands:
    kind = type(it).__name__
    if kind == "NewEpoch":
        epoch = it.epoch
    if kind in ("Message", "Lost", "LostAfterEnd"):
        for number in [it.seq] if kind == "Message" else it.numbers:
            print(f"{getattr(it, 'epoch', epoch):016x}", number)
            if number >= int(sys.argv[1]):
                time.sleep(900)
"""


def reader(name, last):
    with open(name, "w") as out:
        process = subprocess.Popen([sys.executable, "-uBc", READER, str(last)], stdout=out, env={"PYTHONPATH": "lib"})
    until(Path(name).read_text, 10, f"the {name} reader attaches")
    return process


def numbers(name):
    return [(epoch, int(number)) for epoch, number in re.findall(r"(\w+) (\d+)\n", Path(name).read_text())]


def with_ring(text):
    before, commands = text.split('name = "commands"')
    commands = re.sub(r",? ?(framed|checked) = true", "", commands).replace('gateway = "127.0.0.1:7302"', "ring = true")
    return f'{before}name = "commands"{commands}'


def play(control):
    shutil.copytree(os.environ["PROJECT"] + "/bindings/python/python/hawser", "lib/hawser")
    os.symlink(os.path.dirname(HAWSER) + "/lib_native.so", "lib/hawser/_native.abi3.so")
    port = Port({A: [1]}, desks=[1], direct=[], tunnel="", takeover=None, edits={crane(1): with_ring})
    port.quiet.update(port.ends)
    port.up()
    first = reader("first", 49)
    confirmed(port.assign(A, 1, 1))
    sleep(1)
    port.quiet.remove(desk(1))
    until(lambda: len(port.sent[desk(1)]) >= 150, 10, "the desk sends")
    port.quiet.add(desk(1))
    sleep(0.5)
    epoch, sent = until(lambda: numbers("first"), 3, "the first reader reads")[0][0], len(port.sent[desk(1)])
    if control:
        port.edits[crane(1)] = lambda it: with_ring(it).replace('"200ms"', '"210ms"')
        port.write()
        port.reload(crane(1))
    else:
        port.stop(crane(1), signal.SIGTERM)
        port.start(crane(1))
    sleep(1.5)
    first.kill(), first.wait(), sleep(0.3)
    reader("second", 10**9)
    sleep(2)
    untold = {(epoch, it) for it in range(sent)} - {*numbers("first"), *numbers("second")}
    return untold and f"{len(untold)} of {sent} were never read, and never named to a program"


main(play)

#!/usr/bin/env python3
"""A program that is a little behind has no free descriptor for a moment, just as it takes a second stream.

Its first stream must still give each number once. --control: it has descriptors.
"""

import time

from rig import CONTROL, Failed, Service, attached, main, need, numbers_lost, stream, write

USE_ALL = """
import resource
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
try:
    while True:
        files.append(open('/dev/null'))
except OSError:
    pass
"""


def play():
    streams = [stream("commands", "500ms"), stream("voice")]
    write("crane", "north", receive=streams)
    write("north", "crane", send=streams)
    _crane, _north = Service("crane"), Service("north")
    program = attached("crane", "files = []; background(read, far.receiver('commands'), 0.002)")
    attached(
        "north", "commands = far.sender('commands'); commands.wait_for_epoch(5); background(send, commands, 300, 600)"
    )
    time.sleep(0.3)
    CONTROL or program(USE_ALL)
    try:
        program("voice = far.receiver('voice')")
    except Failed:
        pass
    program("files.clear()")
    time.sleep(1.5)
    got, epochs = {it["seq"] for it in program.events("Message")}, [it["epoch"] for it in program.events("NewEpoch")]
    need(len(set(epochs)) == 1 and len(got) > 100, "too little came")
    both = got & numbers_lost(program.events())
    print(f"the one epoch began {len(epochs)} times. {len(both)} numbers were both delivered and lost")
    return len(epochs) > 1 or bool(both)


main(play)

#!/usr/bin/env python3
"""A program sends commands, and a spare tries for the same stream until it is free. The service restarts ten times.

The first program never closes or ends, so the stream must stay its own. --control: the spare tries only once.
"""

import time

from rig import CONTROL, Service, attached, main, stream, until, write

SPARE = f"""
def stand_by():
    while True:
        try:
            return send(far.sender('commands'), 10000, 100, text='spare')
        except hawser.Error:
            time.sleep({1000 if CONTROL else 0.1})
background(stand_by)
"""


def play():
    write("crane", "north", receive=[stream("commands")])
    write("north", "crane", send=[stream("commands")])
    _crane, north = Service("crane"), Service("north")
    reader = attached("crane", "background(read, far.receiver('commands'))")
    first = attached("north", "commands = far.sender('commands'); background(send, commands, 10000, 100, text='first')")
    attached("north", SPARE)
    senders = []
    for _ in range(10):
        north.stop()
        time.sleep(0.2)
        before, north = len(reader.events("Message")), Service("north")
        senders.append(until(lambda: reader.events("Message")[before + 20 :], "commands")[-1]["data"].split()[0])
    print(
        "after each restart the crane got the commands of:",
        *senders,
        "\nthe first one's errors:",
        {it["why"] for it in first.events("NotSent")},
    )
    return "spare" in senders


main(play)

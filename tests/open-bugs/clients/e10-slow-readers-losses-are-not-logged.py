#!/usr/bin/env python3
"""A program on a ring needs 2 ms for each of 1,000 messages a second. The service must log what runs out in the ring.

--control: it reads nothing until the end.
"""

import time

from rig import CONTROL, Service, attached, main, need, numbers_lost, stream, write


def play():
    write("crane", "north", receive=[stream("commands")])
    write("north", "crane", send=[stream("commands")])
    crane, _north = Service("crane"), Service("north")
    reader = attached("crane", "commands = far.receiver('commands')")
    if not CONTROL:
        reader("background(read, commands, 0.002)")
    attached("north", "commands = far.sender('commands'); commands.wait_for_epoch(5); send(commands, 3000, 1000)")
    time.sleep(2.5)
    if CONTROL:
        reader("drain(commands)")
    lost, logged = len(numbers_lost(reader.events())), sum(it["count"] for it in crane.log("lost"))
    need(lost > 500, "too little was lost")
    print(f"the program lost {lost}; the service's log has {logged}, and {len(crane.log('incident'))} incidents")
    return logged < lost


main(play)

#!/usr/bin/env python3
"""50 of north's messages wait in a ring at a take. All of south's are delivered, so south must be told of no loss.

--control: the program has read north's before the take.
"""

import time

from rig import CONTROL, Service, attached, main, need, outcomes, stream, write


def play():
    consoles, streams = ["north", "south"], [stream("commands", "2s")]
    write("crane", "north", receive=streams, consoles=consoles)
    write("north", "crane", send=streams, consoles=consoles)
    write("south", "crane", send=streams, consoles=consoles, top='metrics = "127.0.0.1:9000"')
    crane, north, south = map(Service, ["crane", *consoles])
    program = attached("crane", "events = far.events()")
    north.command("take")
    new = attached("south", "commands = far.sender('commands'); background(read, commands.events())")
    attached(
        "north", "commands = far.sender('commands'); commands.wait_for_epoch(5); send(commands, 50, 1000, text='north')"
    )
    time.sleep(0.05)
    if CONTROL:
        program("drain(events)")
    south.command("take")
    new("commands.wait_for_epoch(5)")
    program("background(read, events)")
    new("send(commands, 100, 100, text='south')")
    time.sleep(1.5)
    need(
        sum(it["data"].startswith("south") for it in program.events("Message")) == 100,
        "south's messages did not all come",
    )
    told, missed = outcomes(9000), max(it["missed"] for it in new.events("TargetRate"))
    print(
        f"all 100 of south's were delivered. South says {told}, missed = {missed}, incidents: {[it['sent_lost'] for it in south.log('incident')]}"
    )
    return told["lost"] > 0 or missed > 0


main(play)

#!/usr/bin/env python3
"""A crane that links the library drops `south` from its list, and later adds `west`. Then `west` takes it.

--control: the crane starts with the last list.
"""

from rig import CONTROL, Service, attached, linked, main, stream, until, write


def play():
    streams, lists = [stream("commands")], [["north", "south"], ["north"], ["north", "west"]][2 * CONTROL :]
    write("crane", "north", receive=streams, consoles=lists[0])
    crane = linked("crane", "background(read, endpoint.events())")
    for consoles in lists[1:]:
        write("crane", "north", receive=streams, consoles=consoles)
        crane("endpoint.reload()")
    write("west", "crane", send=streams, consoles=lists[-1])
    Service("west").command("take")
    attached(
        "west", "commands = far.sender('commands'); commands.wait_for_epoch(5); send(commands, 20, 100, text='west')"
    )
    first = until(lambda: crane.events("Message"), "a command")[0]
    named = [it["console"] for it in crane.events("Controller") if it["at"] < first["at"]][-1]
    print(f"west's commands came after the crane's program was told that the controller is {named!r}")
    return named != "west"


main(play)

#!/usr/bin/env python3
"""A program's `events()` is refused, since another has one of the streams. It has no handle, so it must hold no stream.

--control: it attaches, but does not call `events()`.
"""

from rig import CONTROL, Failed, Service, attached, main, need, stream, write


def play():
    write("crane", "north", receive=[stream("commands"), stream("voice")])
    Service("crane")
    attached("crane", "voice = far.receiver('voice')")
    refused = attached("crane")
    try:
        CONTROL or refused("events = far.events()")
    except Failed as error:
        print("events():", error)
    else:
        need(CONTROL, "it was not refused")
    try:
        attached("crane", "commands = far.receiver('commands')")
    except Failed as error:
        print("a third program:", error)
        return True


main(play)

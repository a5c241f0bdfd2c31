#!/usr/bin/env python3
"""Closing a stream "takes at most its deadline and half a second". Here the service is paused.

--control: it runs.
"""

import time

from rig import CONTROL, Service, attached, main, stream, write


def play():
    write("crane", "north", receive=[stream("commands")])
    crane = Service("crane")
    program = attached("crane", "commands = far.receiver('commands')")
    CONTROL or crane.pause()
    time.sleep(0.1)
    program.begin("far.close_stream('commands')")
    has_returned = program.has_answered(8)
    print("the call has returned within 8 s:", has_returned)
    return not has_returned


main(play)

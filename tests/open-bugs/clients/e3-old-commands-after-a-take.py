#!/usr/bin/env python3
"""A crane's program is held up, with north's commands unread. The service reloads that stream, and south takes the
crane.

None of north's commands may be handed over after that. --control: there is no reload.
"""

import time

from rig import CONTROL, Service, attached, main, need, stream, write


def play():
    consoles, streams = ["north", "south"], [stream("hoist", "3s"), stream("slew", "3s")]
    write("crane", "north", receive=streams, consoles=consoles)
    for name in consoles:
        write(name, "crane", send=streams, consoles=consoles)
    crane, north, south = map(Service, ["crane", *consoles])
    program = attached("crane", "background(read, far.events())")
    north.command("take")
    old = attached("north", "hoist = far.sender('hoist'); hoist.wait_for_epoch(5)")
    new = attached("south", "slew = far.sender('slew')")
    program.pause()
    old("send(hoist, 10, 1000, text='north')")
    time.sleep(0.05)
    if not CONTROL:
        write("crane", "north", receive=[stream("hoist", "4s"), streams[1]], consoles=consoles)
        crane.reload()
    south.command("take")
    taken = time.monotonic()
    new("slew.wait_for_epoch(5); send(slew, 3, 1000, text='south')")
    time.sleep(0.05)
    program.resume()
    time.sleep(0.5)
    order = [it["data"].split()[0] for it in program.events("Message") if it["at"] > taken]
    need("south" in order, "south's commands did not come")
    print("commands handed over after south's take had returned:", *order)
    return "north" in order


main(play)

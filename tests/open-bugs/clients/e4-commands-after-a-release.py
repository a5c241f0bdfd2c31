#!/usr/bin/env python3
"""A crane's program works through a queue of commands when its console releases it. It must then obey nobody.

--control: another console takes it instead, which voids the queue.
"""

import time

from rig import CONTROL, Service, attached, main, stream, until, write


def play():
    consoles, streams = ["north", "south"], [stream("hoist", "2s"), stream("slew", "2s")]
    write("crane", "north", receive=streams, consoles=consoles)
    for name in consoles:
        write(name, "crane", send=streams, consoles=consoles)
    crane, north, south = map(Service, ["crane", *consoles])
    program = attached("crane", "background(read, far.events(), 0.05)")
    north.command("take")
    attached("north", "hoist = far.sender('hoist'); hoist.wait_for_epoch(5); send(hoist, 30, 1000, text='north')")
    until(lambda: program.events("Message"), "a command")
    south.command("take") if CONTROL else north.command("release")
    confirmed = time.monotonic()
    time.sleep(2.2)
    after = [it["at"] - confirmed for it in program.events("Message") if it["at"] > confirmed + 0.02]
    print(
        f"{len(after)} of north's commands were handed over after the crane had confirmed, up to {max(after, default=0):.2f} s later"
    )
    return len(after) > 1


main(play)

#!/usr/bin/env python3
"""An attached program holds one message too long, and leaves nine unread. Meanwhile the stream is reloaded: first at
the sender, and in a second round at the receiver. The log must have each number that the program gets as lost or late.

--control: nothing is reloaded.
"""

import time

from rig import CONTROL, Service, attached, main, stream, write


def write_both(milliseconds):
    write("crane", "north", receive=[stream("hoist", f"{milliseconds}ms")])
    write("north", "crane", send=[stream("hoist", f"{milliseconds}ms")])


def play():
    write_both(500)
    crane, north = Service("crane"), Service("north")
    program = attached("crane", "hoist = far.receiver('hoist')")
    console = attached("north", "hoist = far.sender('hoist')")
    for milliseconds, service in [(490, north), (480, crane)]:
        console("hoist.wait_for_epoch(5); send(hoist, 10, 200)")
        program("while not isinstance(hoist.recv(1), hawser.Message): pass")
        if not CONTROL:
            write_both(milliseconds)
            service.reload()
        time.sleep(1)
        program("drain(hoist)")
        time.sleep(1.5)
    told = [sum(len(range(*it["numbers"])) for it in program.events(kind)) for kind in ("Lost", "Late")]
    lost, earlier, late = (sum(it["count"] for it in crane.log(kind)) for kind in ("lost", "lost_earlier", "late"))
    print(f"lost and late: the program got {told}, and the log has {[lost + earlier, late]}")
    return told != [lost + earlier, late]


main(play)

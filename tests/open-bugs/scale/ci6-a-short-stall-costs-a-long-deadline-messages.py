#!/usr/bin/env python3
"""CI6. A relay stands still for 300 ms, and messages with a deadline of 5 s are lost.

The stream has 25 pictures a second of 14 messages each, and one clean path with room for ten times its rate.
With --control nothing stands still. --who=crane-0001 or --who=h1 stops that end instead.
"""

import signal

from rig import CONTROL, DESK, LOST, Port, by_sink, main, option, say, sleep


def play():
    port = Port(1, 0, {"h1": "1"}, deadline="5s")
    port.start_all()
    port.wait("the start", lambda: port.states("h1")["own"] == 1)
    port.video([1], 350, 1200, burst=14)
    sleep(2)
    for how, seconds in [] if CONTROL else [(signal.SIGSTOP, 0.3), (signal.SIGCONT, 1.2)] * 4:
        port.signal(option("who", "p0-1"), how)
        sleep(seconds)
    sleep(7)
    lost = sum(it.value for it in by_sink(port.apps.rows())[DESK + 1] if it.kind == LOST)
    say(f"{lost} messages were lost")
    return lost and f"{lost} messages were lost, although 4.7 s of their deadline were left"


main(play, 120)

#!/usr/bin/env python3
"""A desk has had a crane's sound (8 kHz, 50 packets a second) for 6 s, and restarts. The timestamps must go on with
the time that has passed.
In the control the stream's clock is 90 kHz."""

import struct

from players import OwnDesk

from rig import CONTROL, background, centre, need, now, rtp, sleep, until, verdict

desk, got, rate, player = OwnDesk(), [], 90000 if CONTROL else 8000, centre.socket(("127.0.0.1", 6000))
background(lambda: [got.append((struct.unpack_from(">I", player.recv(2000), 4)[0], now())) for _ in iter(int, 1)])
background(
    lambda out=centre.socket(): [
        (out.sendto(rtp(1, n, int(now() * rate)), ("127.0.2.1", 7300)), sleep(0.02)) for n in range(5000)
    ]
)
desk.assign(1)
sleep(6)
desk.restart()
count = len(got)
desk.assign(1)
need(until(lambda: len(got) > count), "nothing after the restart")
(before, at), (after, then) = got[count - 1 : count + 1]
step = (after - before) % 2**32 / rate
verdict(abs(step - (then - at)) < 1, f"the timestamps went on by {step:.1f} s in {then - at:.1f} s")

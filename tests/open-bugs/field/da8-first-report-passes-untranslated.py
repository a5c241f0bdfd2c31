#!/usr/bin/env python3
"""Two cameras send 25 pictures and 5 sender reports a second, and a desk changes between them 60 times. Every report
that the player gets
must be of the joined source. In the control no report is sent during a change."""

import struct
import time

from players import OwnDesk

from rig import CONTROL, background, centre, need, now, rtp, sleep, verdict

desk, media, reports, is_changing = OwnDesk(), [], [], True
for port, into in (6000, media), (6001, reports):
    background(
        lambda it=centre.socket(("127.0.0.1", port)), into=into: [into.append(it.recv(2000)) for _ in iter(int, 1)]
    )


@background
def cameras():
    out = centre.socket()
    for number in range(10**5):
        for c in 1, 2:
            out.sendto(rtp(c, number, int(now() * 90000) + c * 10**9), (f"127.0.2.{c}", 7300))
        sleep(0.03)
        for c in (1, 2) if number % 5 == 0 and not (CONTROL and is_changing) else ():
            out.sendto(
                struct.pack(
                    ">BBHIQIII",
                    0x80,
                    200,
                    6,
                    c,
                    int(time.time() * 2**32),
                    (int(now() * 90000) + c * 10**9) % 2**32,
                    0,
                    0,
                ),
                (f"127.0.2.{c}", 7301),
            )
        sleep(0.01)


for change in range(60):
    is_changing = True
    sleep(0.02)
    desk.assign(1 + change % 2)
    sleep(0.06)
    is_changing = False
    sleep(0.05 + change % 7 * 0.013)
sources = {it[8:12] for it in media}
need(len(sources) == 1 and reports, "no video")
raw = [it for it in reports if it[4:8] not in sources]
verdict(not raw, f"{len(raw)} of {len(reports)} reports had a camera's own SSRC and timestamp, in 60 changes")

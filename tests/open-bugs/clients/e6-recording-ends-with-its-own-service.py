#!/usr/bin/env python3
"""`hawsersrc end-with-sender=true` records from a ring. Its own service restarts, and the sender never stops.

--control: the service is killed and not stopped.
"""

import time

from rig import CONTROL, Service, attached, main, need, screen, stream, viewer, write


def play():
    write("crane", "north", send=[stream("video")])
    write("north", "crane", receive=[stream("video")])
    _crane, north, shown = Service("crane"), Service("north"), screen()
    program = viewer("socket=north.sock end-with-sender=true", sync="false")
    sender = attached("crane", "video = far.sender('video'); video.wait_for_epoch(5)")
    sender.begin("send(video, 300, 100)")
    time.sleep(0.5)
    north.kill() if CONTROL else north.stop()
    Service("north")
    sender.answer()
    need(shown, "nothing was recorded")
    has_ended = any(it["text"] == "eos" for it in program.events("Bus"))
    print(f"the sender sent up to number 299; the recording goes up to {shown[-1][2]}; it has ended: {has_ended}")
    return has_ended or shown[-1][2] < 250


main(play)

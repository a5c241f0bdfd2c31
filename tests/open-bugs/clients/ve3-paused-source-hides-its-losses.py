#!/usr/bin/env python3
"""A pipeline with `hawsersrc` on a ring is paused, and its sender goes on for eight seconds. The service must log the
losses, and the sender must hear of them, without waiting for the pipeline.

--control: it plays again before they are counted.
--no-sync: its sink does not synchronise, so the source does not read ahead.
"""

import sys
import time

from rig import CONTROL, Service, attached, main, need, numbers_logged, outcomes, screen, stream, viewer, write

STREAMS = [stream("video")]


def play():
    write("crane", "north", send=STREAMS, top='metrics = "127.0.0.1:9100"')
    write("north", "crane", receive=STREAMS)
    _, north = Service("crane"), Service("north")
    shown = screen()
    player = viewer("socket=north.sock", "false" if "--no-sync" in sys.argv else "true")
    camera = attached("crane", "video = far.sender('video'); background(read, video.events()); video.wait_for_epoch(5)")
    camera.begin("send(video, 2000, 200)")
    time.sleep(2)
    player("pipeline.set('paused')")
    camera.answer()
    missed = camera.events("TargetRate")[-1]["missed"]
    if CONTROL:
        player("pipeline.set('playing')")
    time.sleep(2)
    need(len(shown) > 100, "it did not play")
    lost, logged, told = 2000 - len(shown), len(numbers_logged(north, "video")), outcomes(9100)
    print(f"{lost} were not shown; the log has {logged}; the sender has {told}, and `missed` was {missed}")
    return min(logged, told["lost"]) < 0.9 * lost


main(play)

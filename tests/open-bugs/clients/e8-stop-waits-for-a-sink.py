#!/usr/bin/env python3
"""A `hawsersink` on a ring stops while its peer is dead. The service then gets SIGTERM, and must exit within a second.

--control: the sink goes on.
"""

import time

from rig import CONTROL, Service, attached, camera, main, stream, until, write


def play():
    write("crane", "north", send=[stream("video", "10s")])
    write("north", "crane", receive=[stream("video", "10s")])
    crane, north = Service("crane"), Service("north")
    reader, program = attached("north", "background(read, far.receiver('video'))"), camera("socket=crane.sock")
    until(lambda: reader.events("Message"), "video")
    north.kill()
    time.sleep(0.5)
    if not CONTROL:
        program.begin("pipeline.set('null')")
    time.sleep(0.2)
    began = time.monotonic()
    crane.stop()
    took = time.monotonic() - began
    print(f"the service took {took:.2f} s to stop")
    return took > 2


main(play)

#!/usr/bin/env python3
"""An operator changes a stream's deadline, reloads, and restarts the camera's pipeline at once. It must send again.

The path takes 40 ms each way, and nothing fails. --control: the pipeline is restarted a second later.
"""

import time

from rig import CONTROL, Failed, Service, attached, camera, delay, main, stream, until, write


def play():
    write("crane", "north", send=[stream("video", "200ms")])
    write("north", "crane", receive=[stream("video", "200ms")], port=7321)
    delay(7321, 7320, 0.04)
    crane, _north = Service("crane"), Service("north")
    reader, program = attached("north", "background(read, far.receiver('video'))"), camera("socket=crane.sock")
    until(lambda: reader.events("Message"), "video")
    write("crane", "north", send=[stream("video", "150ms")])
    crane.reload()
    time.sleep(1 if CONTROL else 0)
    program("pipeline.set('null')")
    program.kill()
    time.sleep(2)
    before, program = len(reader.events("Message")), camera("socket=crane.sock")
    time.sleep(2)
    after = len(reader.events("Message")) - before
    print(f"the new pipeline has delivered {after} buffers")
    program.kill()
    try:
        attached("crane", "video = far.sender('video')")
    except Failed as error:
        print(error)
    return after == 0


main(play)

#!/usr/bin/env python3
"""A viewer's pipeline is paused, stopped and started again. Each message must be shown, or have a number somewhere.

--control: it is only paused.
"""

import time

from rig import (
    CONTROL,
    Service,
    attached,
    main,
    need,
    numbers_logged,
    numbers_on_bus,
    outcomes,
    screen,
    stream,
    viewer,
    write,
)


def play():
    write("crane", "north", send=[stream("video")], top='metrics = "127.0.0.1:9000"')
    write("north", "crane", receive=[stream("video")])
    _crane, north, shown = Service("crane"), Service("north"), screen()
    program = viewer("socket=north.sock")
    sender = attached("crane", "video = far.sender('video'); video.wait_for_epoch(5)")
    sender.begin("send(video, 3000, 1000)")
    time.sleep(0.5)
    program("pipeline.set('paused')")
    time.sleep(1)
    if not CONTROL:
        program("pipeline.set('null')")
    program("pipeline.set('playing')")
    sender.answer()
    time.sleep(1.5)
    need(len(sender.events("Sent")) == 3000 and len(shown) > 1000, "too little was sent or shown")
    named = numbers_on_bus(program, "hawser-lost") | numbers_logged(north, "video")
    nowhere = set(range(3000)) - {it[2] for it in shown} - named
    print(f"{len(shown)} shown, {len(named)} named as lost, {len(nowhere)} nowhere. The sender says {outcomes(9000)}")
    # The sink may have held one when it stopped.
    return len(nowhere) > 1


main(play)

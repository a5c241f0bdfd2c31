#!/usr/bin/env python3
"""The crane is 25 ms away, as over 5G. A desk that controls it is made a watcher, and its camera must be asked for a
keyframe. In the control the desk is released a second before."""

import struct

from rig import Terminal, crane, desk, main, need, now, send, sleep, udp, wait


def play(control):
    t, requests, missed = Terminal(cranes=1, crane_delay=0.025), [], 0
    t.inventory["clock_error"] = "100us"
    t.inventory["stream"][0].update(rtp=True, framed=None, crane_rtcp_gateway="127.0.0.1:7305")
    t.listen = lambda node: None
    t.start()
    t.loop.readers[udp(("127.0.2.1", 7305))] = lambda data, source, at: requests.append(at)
    t.loop.readers[udp(t.address(desk(1), "video"))] = lambda *_: None

    def camera(number):
        send(t.out, struct.pack(">BBHII", 0x80, 96, number, number * 900, 7) + b"picture", t.address(crane(1), "video"))
        t.loop.at(now() + 0.01, lambda: camera(number + 1))

    camera(0)
    for _ in range(5):
        t.must(t.assign("north-1", desk(1), crane(1)))
        sleep(0.5)
        if control:
            t.must(t.ask("north-1", "DELETE", f"/v1/desks/{desk(1)}"))
        sleep(1)
        began = now()
        t.must(t.assign("north-1", desk(1), crane(1), "watch"))
        missed += not wait(lambda: requests and requests[-1] > began, 1.5)
    need(requests, "the camera is never asked")
    print(f"{missed} of 5 assignments brought no request")
    return ["the camera is not asked for a keyframe"] * (missed >= 3)


main(play)

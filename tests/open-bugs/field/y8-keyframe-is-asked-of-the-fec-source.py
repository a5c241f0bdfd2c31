#!/usr/bin/env python3
"""A camera follows each picture with a packet of FEC, under its own SSRC and payload type. At each new epoch its
video must be asked for a keyframe.
In the control it sends no FEC."""

import signal
import struct

from rig import (
    CONTROL,
    Process,
    Sink,
    background,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    listening,
    need,
    rtp,
    sleep,
    until,
    verdict,
)

VIDEO, FEC = 0x11112222, 0x33334444
out, reader, requests = crane.socket(), crane.socket(("127.0.0.1", 7305)), []
near = Process(
    crane,
    crane_file(
        [calling(0)], send=[dict(name="video", gateway="127.0.0.1:7300", rtp=True, rtcp_gateway="127.0.0.1:7305")]
    ),
)
centre_file([listening(0)], receive=[dict(name="video", gateway="127.0.0.1:7400", rtp=True)])
Sink(centre)


@background
def send_pictures():
    for number in range(10_000):
        out.sendto(rtp(VIDEO, number, number * 3000), ("127.0.0.1", 7300))
        if not CONTROL:
            out.sendto(rtp(FEC, number, number * 3000, kind=97), ("127.0.0.1", 7300))
        sleep(1 / 30)


@background
def note_whom_requests_name():
    while packet := reader.recv(2000):
        while packet:
            end = 4 + 4 * struct.unpack_from(">H", packet, 2)[0]
            places = {1: [8], 4: range(12, end, 8)}.get(packet[0] & 31, []) if packet[1] == 206 else []
            requests.extend(struct.unpack_from(">I", packet, it)[0] for it in places)
            packet = packet[end:]


asked = 0
for _ in range(5):
    requests.clear()
    far = Process(centre, "centre.toml")
    need(until(lambda: far.events("new_epoch")), "no epoch")
    asked += until(lambda: VIDEO in requests, 1.5)
    far.stop(signal.SIGTERM)
    sleep(0.3)
verdict(
    asked == 5, f"the video was asked at {asked} of 5 epochs; the last requests named {[hex(it) for it in requests]}"
)

#!/usr/bin/env python3
"""A centre gives RTP and RTCP to GStreamer's `rtpbin`, with the file of cameras.md. The centre restarts. The player must go on
taking the camera's sender reports, which keep sound and picture together. Its own reports show the last one that it took.
In the control the crane restarts. It needs GStreamer."""

import signal
import struct

from rig import (
    CONTROL,
    Process,
    background,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    listening,
    need,
    now,
    rtp,
    sleep,
    spawn,
    until,
    verdict,
)

video, START = dict(name="video", rtp=True, deadline="200ms"), 3_900_000_000
hosts = {
    crane_file([calling(0)], send=[dict(video, gateway="127.0.0.1:7300")]): crane,
    centre_file([listening(0)], receive=[dict(video, gateway="127.0.0.1:6000")]): centre,
}
ends = {file: Process(host, file) for file, host in hosts.items()}
spawn(
    [
        *centre.prefix,
        *"""gst-launch-1.0 -q rtpbin name=rtp udpsrc port=6000 caps=application/x-rtp,media=video,clock-rate=90000,encoding-name=H264
    ! rtp.recv_rtp_sink_0 udpsrc port=6001 ! rtp.recv_rtcp_sink_0 rtp. ! application/x-rtp ! fakesink sync=false
    rtp.send_rtcp_src_0 ! udpsink host=127.0.0.1 port=6009 sync=false async=false""".split(),
    ]
)
out, reports, began, ages = crane.socket(), centre.socket(("127.0.0.1", 6009)), now(), []


@background
def film():
    """One sender report a second. Its wall clock counts the seconds."""
    for number in range(10_000):
        sleep(max(0, began + number / 30 - now()))
        out.sendto(rtp(7, number, number * 3000), ("127.0.0.1", 7300))
        if number % 30 == 0:
            report = struct.pack(
                ">BBHIIIIII", 0x80, 200, 6, 7, START + number // 30, 0, number * 3000, number, 7 * number
            )
            out.sendto(report + struct.pack(">BBHI4s", 0x81, 202, 2, 7, b"\x01\x01c"), ("127.0.0.1", 7301))


@background
def read_reports():
    while True:
        report = reports.recv(2000)
        if report[0] & 31 and (last := struct.unpack_from(">H", report, 24)[0]):
            ages.append((now(), now() - began - (last - START) % 2**16))


need(until(lambda: ages and ages[-1][1] < 2, 25), "the player takes no sender report at first")
file = "crane.toml" if CONTROL else "centre.toml"
ends[file].stop(signal.SIGTERM)
ends[file], since = Process(hosts[file], file), now()
is_taken = until(lambda: any(at > since + 3 and age < 2 for at, age in ages), 60)
need(ages[-1][0] > since + 3, "the player sends no more reports")
verdict(
    is_taken and now() - since < 15,
    f"{ages[-1][0] - since:.0f} s after the restart, the last sender report that the player had taken was {ages[-1][1]:.0f} s old",
)

#!/usr/bin/env python3
"""A camera sends RTP but no RTCP, as a plain `udpsink` does. The player sends its reports to its `rtcp_gateway`.
Nothing is wrong.

So no message may be called lost, and the crane may have no `deadline missed` and no incident. With --control the
camera sends RTCP too.
"""

import struct
import time

from rig import CONTROL, Endpoint, drain, end, need, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'receive = [{ name = "video", gateway = "127.0.0.1:6000", deadline = "1s", rtp = true, rtcp_gateway = "127.0.0.1:6005" }]',
    'send = [{ name = "video", gateway = "127.0.0.1:5000", deadline = "1s", rtp = true }]',
)
media, reports, camera = (
    centre.udp(("127.0.0.1", 6000), buffer=4 << 20),
    centre.udp(("127.0.0.1", 6001)),
    crane_host.udp(),
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 2)
crane.wait_for("new_epoch", 2)
for number in range(1200):
    camera.sendto(struct.pack(">BBHI4s", 0x80, 96, number, 900 * number, b"CAM1") + bytes(500), ("127.0.0.1", 5000))
    if number % 50 == 0 and CONTROL:
        camera.sendto(b"\x80\xc8\0\x06CAM1" + bytes(20), ("127.0.0.1", 5001))
    if number % 50 == 25:
        reports.sendto(b"\x80\xc9\0\x01PLAY", ("127.0.0.1", 6005))
    time.sleep(0.01)
row = next(" ".join(it.split()) for it in centre.hawser("status").splitlines() if it.startswith("crane "))
need(len(drain(media)) == 1200, "some of the video did not arrive")
lost, causes = len(crane.lost("video.rtcp")), [it["cause"] for it in console.lines("incident")]
end(
    1 if lost or causes or "deadline missed" in row else 0,
    f"all the video arrived; {lost} of 24 reports are called lost; incidents: {causes}; the status says: {row}",
)

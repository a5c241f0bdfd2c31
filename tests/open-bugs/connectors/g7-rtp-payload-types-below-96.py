#!/usr/bin/env python3
"""ffmpeg sends H.264 with the payload type 80 through gateways with `rtp = true`. RFC 3551 lets a session use 77 to 95.

Each RTP packet must reach the player's RTP port, or be a numbered loss. With --control the payload type is 96.
"""

import shutil
import time

from rig import CONTROL, Endpoint, drain, end, need, pair_of_files, two_hosts

need(shutil.which("ffmpeg"), "it needs ffmpeg")
centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'receive = [{ name = "video", gateway = "127.0.0.1:6000", rtp = true }]',
    'send = [{ name = "video", gateway = "127.0.0.1:5000", rtp = true }]',
)
media, reports = (centre.udp(("127.0.0.1", port), buffer=8 << 20) for port in (6000, 6001))
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
crane.wait_for("new_epoch", 2)
crane_host.sh(
    "ffmpeg -v error -re -f lavfi -i testsrc=size=640x360:rate=30 -t 3 -pix_fmt yuv420p -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency "
    f"-f rtp -seq 0 -ssrc 1094795585 -payload_type {96 if CONTROL else 80} rtp://127.0.0.1:5000?pkt_size=1200"
)
time.sleep(0.5)
packets, astray, named = drain(media), sum(it[8:12] == b"AAAA" for it in drain(reports)), len(console.lost("video"))
need(packets, "no video arrived")
# The last packet of each of the 90 pictures has the marker bit.
whole = sum(it[1] >> 7 for it in packets)
end(
    1 if whole + named < 90 else 0,
    f"the player got the ends of {whole} of 90 pictures; {astray} RTP packets went to its RTCP port; {named} are in `lost` lines",
)

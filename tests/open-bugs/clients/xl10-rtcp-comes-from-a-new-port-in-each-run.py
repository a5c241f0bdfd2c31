#!/usr/bin/env python3
"""XL10. An RTP gateway sends its RTCP from a new port after each reload of the stream, and after each restart.

docs/gateways.md: "A receive stream sends from the same port in each run, so a reader may hold on to its first sender."
With no `rtcp_gateway`, a player must answer at that source. The control gives `rtcp_gateway`.
"""

import struct
import time

from rig import CONTROL, Endpoint, background, end, file_of, listen, need, paced, two_hosts

centre, crane = two_hosts()
rtp, rtcp = listen(centre.udp(("127.0.0.1", 6000))), listen(centre.udp(("127.0.0.1", 6001)))
more = ', rtcp_gateway = "127.0.0.1:6005"' if CONTROL else ""


def text(deadline):
    return file_of(
        "centre",
        f'receive = [{{ name = "video", gateway = "127.0.0.1:6000", rtp = true, deadline = "{deadline}ms"{more} }}]',
    )


receiver = Endpoint(centre, "centre", text(60))
Endpoint(crane, "crane", file_of("crane", 'send = [{ name = "video", gateway = "127.0.0.1:5000", rtp = true }]'))
camera = crane.udp()


def film():
    for number in paced(3000, 50):
        camera.sendto(struct.pack(">BBHII", 0x80, 96, number, number * 1800, 77) + bytes(100), ("127.0.0.1", 5000))
        camera.sendto(struct.pack(">BBHI", 0x80, 200, 6, 77) + bytes(20), ("127.0.0.1", 5001))


background(film)
for step in lambda: receiver.reload(text(61)), receiver.stop, receiver.start, lambda: None:
    time.sleep(1.5)
    step()
need(len(rtp) > 100 and len(rtcp) > 100, "too little came")
ports = [sorted({source[1] for _, _, source in it}) for it in (rtp, rtcp)]
end(max(map(len, ports)) > 1, f"the RTP came from {ports[0]}, and the RTCP from {ports[1]}")

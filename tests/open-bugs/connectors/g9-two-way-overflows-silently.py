#!/usr/bin/env python3
"""A two-way client on loopback asks once, and is busy while the server sends it 400 replies. Its socket has the
usual 208 KiB.

Each reply must be read, or be in a `lost` line. With --control the client reads all the time.
"""

import time

from rig import CONTROL, Endpoint, drain, end, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'two_way = [{ name = "plc", listen = "127.0.0.1:5020" }]',
    'two_way = [{ name = "plc", forward_to = "127.0.0.1:502" }]',
)
server, client = crane_host.udp(("127.0.0.1", 502)), centre.udp(buffer=212992 // 2)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 2)
crane.wait_for("new_epoch", 2)
client.sendto(b"send the trace", ("127.0.0.1", 5020))
server.settimeout(2)
asker, read = server.recvfrom(99)[1], 0
for _ in range(400):
    server.sendto(bytes(1200), asker)
    time.sleep(0.0005)
    read += len(drain(client)) if CONTROL else 0
time.sleep(0.3)
read += len(drain(client))
crane.stop()
console.stop()
named = sum(it.get("lost", it["count"]) for it in console.lines("lost", "lost_among"))
confirmed = [it["confirmed"] for it in crane.lines("epoch_ended") if it["stream"] == "plc.replies"]
end(
    1 if read + named < 400 else 0,
    f"of 400 replies {read} were read, and {named} are in `lost` lines; the sender has {confirmed} confirmed",
)

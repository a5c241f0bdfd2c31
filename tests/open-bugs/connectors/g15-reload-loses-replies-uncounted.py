#!/usr/bin/env python3
"""Twenty two-way clients have asked a slow server. A reload of the forwarding end changes the entry, and then the
server answers.

Each reply must arrive, be a numbered loss, or be counted as `refused`. With --control the end of the clients
restarts instead.
"""

import time

from rig import CONTROL, Endpoint, drain, end, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'two_way = [{ name = "plc", listen = "127.0.0.1:5020" }]',
    'two_way = [{ name = "plc", forward_to = "127.0.0.1:502" }]',
)
server, clients = crane_host.udp(("127.0.0.1", 502)), [centre.udp() for _ in range(20)]
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 2)
crane.wait_for("new_epoch", 2)
server.settimeout(2)
askers = [(it.sendto(b"read", ("127.0.0.1", 5020)), server.recvfrom(9)[1])[1] for it in clients]
if CONTROL:
    console.stop()
    console.start()
else:
    crane.reload(files[1].replace("forward_to", 'deadline = "80ms", forward_to'))
crane.wait_for("new_epoch", 4)
for asker in askers:
    server.sendto(b"answer", asker)
time.sleep(2)
arrived = sum(len(drain(it)) for it in clients)
counted = sum(it["count"] for it in crane.lines("refused") + console.lines("lost"))
end(1 if arrived + counted < 20 else 0, f"of 20 replies {arrived} arrived, and {counted} are in a line")

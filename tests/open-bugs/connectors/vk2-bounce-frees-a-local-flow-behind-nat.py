#!/usr/bin/env python3
"""Nothing that was written while a console had no control reaches the crane after its next take (tunnel.md, P82).

A panel on the console's own host, bound to its LAN address and masqueraded,
has a UDP session with a PLC, and repeats what is not acknowledged. It is idle for 33 s,
so Linux forgets its NAT entry, and the PLC then sends it one report. 32 s later the crane is released, the panel writes
"hoist", and a take follows.
--control: the PLC sends no report. It uses connectors/rig.py, unchanged.
"""

import contextlib
import time

from rig import CONTROL, Endpoint, Host, end, link, now, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
room = Host()
link("lan", centre, "10.10.0.1/24", room, "10.10.0.2/24")
room.sh("ip route add default via 10.10.0.1")
centre.sh("echo 1 >/proc/sys/net/ipv4/ip_forward")
centre.sh("nft 'table ip t { chain c { type nat hook postrouting priority 100; oifname hawser0 masquerade; }; }'")
files = pair_of_files(
    key,
    'allowed = ["10.88.0.2"]',
    'allowed = ["10.88.0.1"]',
    'tunnel = { addresses = ["10.88.0.1/24"] }',
    'tunnel = { addresses = ["10.88.0.2/24"] }',
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 6)
crane.wait_for("new_epoch", 6)
plc, panel = crane_host.udp(("10.88.0.2", 9600)), centre.udp(("10.10.0.1", 0))
panel.connect(("10.88.0.2", 9600))
for it in plc, panel:
    it.settimeout(2)
time.sleep(0.5)
for _ in range(3):
    panel.send(b"status")
    client = plc.recvfrom(99)[1]
    plc.sendto(b"ack", client)
    panel.recv(99)
time.sleep(33)
if not CONTROL:
    plc.sendto(b"report", client)
time.sleep(32)
console.command("release crane")
written = now()
plc.setblocking(False)
for turn in range(20):
    with contextlib.suppress(OSError):
        panel.send(b"hoist")
    time.sleep(0.2)
    with contextlib.suppress(BlockingIOError):
        data, source = plc.recvfrom(99)
        end(1, f"{data} reached the crane {now() - written:.1f} s old, from {source}; the session had {client}")
    if turn == 9:
        console.command("take crane")
end(0, "the write did not arrive")

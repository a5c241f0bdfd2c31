#!/usr/bin/env python3
"""Nothing that was written while a console had no control reaches the crane after its next take (tunnel.md, P82).

A panel gets a cookie for TCP Fast Open under `keep_tcp`, as it would from an older program. Later it writes while the
crane is released and its own SYN is lost, and a take follows. --control: it has no cookie.
"""

import contextlib
import socket
import time

from rig import CONTROL, Endpoint, Host, end, link, pair_of_files, two_hosts

PLC = ("10.88.0.2", 502)
centre, crane_host, key = two_hosts()
room = Host()
link("lan", centre, "10.10.0.1/24", room, "10.10.0.2/24")
room.sh("ip route add default via 10.10.0.1")
centre.sh("echo 1 >/proc/sys/net/ipv4/ip_forward")
crane_host.sh("echo 1027 >/proc/sys/net/ipv4/tcp_fastopen")
files = pair_of_files(
    key,
    'allowed = ["10.88.0.2"]',
    'allowed = ["10.88.0.1", "10.10.0.0/24"]',
    'tunnel = { addresses = ["10.88.0.1/24"] }',
    'tunnel = { addresses = ["10.88.0.2/24"], keep_tcp = true }',
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 6)
crane.wait_for("new_epoch", 6)
plc = crane_host.server(PLC)
plc.settimeout(8)
if not CONTROL:
    room.socket(socket.SOCK_STREAM).sendto(b"status", socket.MSG_FASTOPEN, PLC)
    plc.accept()
crane.reload(files[1].replace(", keep_tcp = true", ""))
console.command("release crane")
centre.sh("ip route add blackhole 10.88.0.2/32 table 9; ip rule add iif lan table 9")
panel = room.socket(socket.SOCK_STREAM)
panel.setblocking(False)
with contextlib.suppress(BlockingIOError):
    panel.sendto(b"hoist", socket.MSG_FASTOPEN, PLC)
console.command("take crane")
time.sleep(0.5)
centre.sh("ip rule delete iif lan table 9")
with contextlib.suppress(OSError):
    served = plc.accept()[0]
    served.settimeout(2)
    if served.recv(99):
        end(1, "the write has reached the crane")
end(0, "the write did not arrive")

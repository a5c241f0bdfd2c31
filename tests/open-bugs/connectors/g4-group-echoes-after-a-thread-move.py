#!/usr/bin/env python3
"""A centre carries one multicast group both ways for each of three cranes. For a few seconds, video keeps a thread
two thirds busy.

Afterwards, with no load, each crane's device sends 50 datagrams to its group. None may come back to that crane.
With --control the centre has one thread, so no connection moves to another.
"""

import os
import socket
import time

from rig import CONTROL, Endpoint, Host, drain, end, keys, link, need, now

CRANES = 1, 2, 3
centre, hosts, key = Host(), {n: Host() for n in CRANES}, keys("centre", *(f"crane{n}" for n in CRANES))
LAN = "ip link add lan type veth peer name switch; ip address add 192.168.1.1/24 dev lan; ip link set lan up; ip link set switch up; ip route add 239.0.0.0/8 dev lan"
centre.sh(LAN)
text, cranes = f'key = {{ file = "centre.key" }}\nthreads = {1 if CONTROL else 2}\n', []
for n, host in hosts.items():
    link(f"fibre{n}", centre, f"10.7.{n}.1/24", host, f"10.7.{n}.2/24")
    host.sh(LAN)
    text += f"""[[peer]]
name = "crane{n}"
id = {n}
role = "initiator"
public_key = "{key[f"crane{n}"]}"
send = [{{ name = "down", gateway = "239.1.1.{n}:7300" }}]
receive = [{{ name = "up", gateway = "239.1.1.{n}:7300" }}, {{ name = "video", gateway = "192.168.1.1:600{n}", framed = true }}]
path = [{{ name = "fibre", rate = "2Gbit/s", connect = "10.7.{n}.2:7310" }}]
"""
    cranes.append(
        Endpoint(
            host,
            f"crane{n}",
            f"""key = {{ file = "crane{n}.key" }}
[[peer]]
name = "centre"
id = {n}
role = "responder"
public_key = "{key["centre"]}"
send = [{{ name = "up", gateway = "239.1.1.{n}:7300" }}, {{ name = "video", gateway = "127.0.0.1:5000" }}]
receive = [{{ name = "down", gateway = "239.1.1.{n}:7300" }}]
path = [{{ name = "fibre", rate = "2Gbit/s", listen = "0.0.0.0:7310" }}]
""",
        )
    )
players = [centre.udp(("192.168.1.1", 6000 + n)) for n in CRANES]
console = Endpoint(centre, "centre", text)
console.wait_for("new_epoch", 9)
time.sleep(0.3)


def returned():
    """For each crane, how many of its own datagrams have come back to it."""
    counts = []
    for n, host in hosts.items():
        group = f"239.1.1.{n}", 7300
        with (
            host.member(*group, "192.168.1.1") as near,
            centre.member(*group, "192.168.1.1") as far,
            host.udp() as device,
        ):
            for number in range(50):
                device.sendto(b"%d" % number, group)
                time.sleep(0.005)
            time.sleep(0.3)
            need(len(set(drain(far))) >= 25, "the group is not carried")
            counts.append(len(drain(near)) - 50)
    return counts


def processor_time():
    fields = open(f"/proc/{console.process.pid}/stat").read().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


before = returned()
need(not any(before), f"datagrams came back from the start: {before}")
cameras = [host.udp() for host in hosts.values()]
for it in cameras:
    it.setsockopt(socket.SOL_UDP, 103, 1000)  # UDP_SEGMENT: each send is ten datagrams.
rate, busy_rounds, stop = 2000, 0, now() + 30
while busy_rounds < 6:
    need(now() < stop, "the centre did not become busy")
    began, used, sent = now(), processor_time(), 0
    while now() < began + 0.5:
        time.sleep(max(0, began + sent / rate - now()))
        sent += 10
        for it in cameras:
            it.sendto(bytes(10_000), ("127.0.0.1", 5000))
    if (processor_time() - used) / (now() - began) > 0.6:
        busy_rounds += 1
    else:
        rate = min(rate * 1.25, 80_000)
time.sleep(3)
after = returned()
end(
    1 if any(after) else 0,
    f"after video of {rate:.0f} messages a second from each crane, of 50 datagrams each got back {after}; before it {before}",
)

#!/usr/bin/env python3
"""Each two-way reply "goes back to the client that it is for" (gateways.md).

Two containers on the host's network forward to one server. Both have run for two minutes, so they use their usual
ports. One is killed, clients of the other ask, and the server then answers the first one's requests.
--control: they share /dev/shm.
"""

import os
import signal
import time

from rig import CONTROL, Endpoint, Host, drain, end, pair_of_files, two_hosts

SERVER, CLIENTS = ("127.0.0.1", 502), 100
centre, crane_host, key = two_hosts()
crane_host.sh("echo 40000 40599 >/proc/sys/net/ipv4/ip_local_port_range")
container = Host()
container.prefix = [it if it != "-n" else f"--net=/proc/{crane_host.pid}/ns/net" for it in container.prefix]
server = crane_host.udp(SERVER)
server.settimeout(8)


def start(number, host):
    files = pair_of_files(
        key,
        f'two_way = [{{ name = "plc", listen = "127.0.0.1:502{number}", deadline = "5s" }}]',
        'two_way = [{ name = "plc", forward_to = "127.0.0.1:502", deadline = "5s" }]',
    )
    files = [it.replace(":7310", f":731{number}").replace("id = 7", f"id = {number}") for it in files]
    os.mkdir(f"/run/{number}")
    console = Endpoint(centre, f"console-{number}", files[0])
    crane = Endpoint(host, f"crane-{number}", files[1], {"RUNTIME_DIRECTORY": f"/run/{number}"})
    for it in console, crane:
        it.wait_for("new_epoch", 2)
    return crane


def ask(number):
    client = centre.udp(("127.0.0.1", 0))
    client.sendto(b"read", ("127.0.0.1", 5020 + number))
    return client, server.recvfrom(99)[1]


first, _ = start(1, crane_host), start(2, crane_host if CONTROL else container)
time.sleep(125)
old = [ask(1) for _ in range(CLIENTS)]
first.stop(signal.SIGKILL)
new = [ask(2) for _ in range(CLIENTS)]
for _, flow in old:
    server.sendto(b"late", flow)
time.sleep(2)
wrong = sum(len(drain(client)) for client, _ in new)
end(int(wrong > 0), f"{wrong} of {CLIENTS} late replies reached a client of the other endpoint")

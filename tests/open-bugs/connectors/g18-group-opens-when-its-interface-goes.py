#!/usr/bin/env python3
"""A gateway at a multicast group is tied to the LAN by a route, as docs/gateways.md advises. That interface then
goes down.

Datagrams from the link of the modem must still not enter the stream. With --control the interface stays up.
"""

import time

from rig import CONTROL, Endpoint, Host, drain, end, link, need, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
device, neighbour = Host(), Host()
link("lan", crane_host, "192.168.1.1/24", device, "192.168.1.2/24")
link("modem", crane_host, "10.9.0.1/24", neighbour, "10.9.0.2/24")
for host, name in (crane_host, "lan"), (device, "lan"), (neighbour, "modem"):
    host.sh(f"ip route add 239.1.1.1 dev {name}")
files = pair_of_files(
    key,
    'receive = [{ name = "status", gateway = "127.0.0.1:6000" }]',
    'send = [{ name = "status", gateway = "239.1.1.1:7300" }]',
)
reader = centre.udp(("127.0.0.1", 6000))
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
crane.wait_for("new_epoch")


def carried_from(host):
    with host.udp() as it:
        for _ in range(20):
            it.sendto(b"status", ("239.1.1.1", 7300))
            time.sleep(0.01)
    time.sleep(0.2)
    return len(drain(reader))


need(carried_from(device) and not carried_from(neighbour), "the route did not choose the interface")
if not CONTROL:
    crane_host.sh("ip link set lan down")
time.sleep(2.5)
count = carried_from(neighbour)
end(
    1 if count else 0,
    f"{count} of 20 datagrams from the other link were delivered; alarms: {len(crane.lines('alarm', 'obstacle'))}",
)

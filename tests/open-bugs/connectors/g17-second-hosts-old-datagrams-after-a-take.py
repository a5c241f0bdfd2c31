#!/usr/bin/env python3
"""Two panels are bridged into an Ethernet tunnel, and send UDP commands to a PLC while the crane is released. Their
hosts keep those while they ask for its MAC address.

None of them may reach the PLC after the take. With --control only one panel sends.
"""

import contextlib
import struct
import time

from rig import CONTROL, Endpoint, Host, background, end, link, need, now, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
ANY = 'allowed = ["00:00:00:00:00:00/0"]'
files = pair_of_files(
    key,
    ANY,
    ANY,
    "tunnel = { ethernet = true, mtu = 1500 }",
    'tunnel = { ethernet = true, mtu = 1500, addresses = ["10.88.0.2/24"] }',
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
centre.sh("ip link add lan type bridge; ip link set lan up; ip link set hawser0 master lan")
panels = [Host() for _ in range(1 if CONTROL else 2)]
for n, host in enumerate(panels):
    link(f"panel{n}", centre, "", host, f"10.88.0.1{n}/24")
    centre.sh(f"ip link set panel{n} master lan")
console.wait_for("new_epoch", 6)
plc, got = crane_host.udp(("10.88.0.2", 502), buffer=4 << 20), []
background(lambda: [got.append((*struct.unpack("Bd", plc.recv(99)), now())) for _ in iter(int, 1)])
console.command("release crane")


def send(n):
    it = panels[n].udp()
    while True:
        with contextlib.suppress(OSError):
            it.sendto(struct.pack("Bd", n, now()), ("10.88.0.2", 502))
        time.sleep(0.05)


for n in range(len(panels)):
    background(send, n)
    time.sleep(0.4)
time.sleep(1.6 - 0.4 * len(panels))
taken_at = now()
console.command("take crane")
time.sleep(4)
need(
    len({n for n, written_at, _ in got if written_at > taken_at}) == len(panels),
    "a panel did not reach the PLC after the take",
)
ages = [at - written_at for _, written_at, at in got if written_at < taken_at - 0.1]
end(
    1 if ages else 0,
    f"the PLC got {len(ages)} commands that were written while the crane was released, up to {max(ages, default=0):.1f} s old",
)

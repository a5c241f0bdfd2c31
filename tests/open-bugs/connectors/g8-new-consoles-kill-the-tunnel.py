#!/usr/bin/env python3
"""One reload removes north from a crane's `consoles`, and adds south under the next number. South then takes the crane.

South must reach the crane through the tunnel. With --control, one reload adds south and a second removes north.
"""

import time

from rig import CONTROL, Endpoint, Host, drain, end, keys, link, need

hosts, crane_host, key = {"north": Host(), "south": Host()}, Host(), keys("crane", "north", "south")
NUMBERS = {"north": 0, "south": 1}
for name, number in NUMBERS.items():
    link(name, hosts[name], f"10.7.{number}.1/24", crane_host, f"10.7.{number}.2/24")


def listed(*names):
    return (
        "consoles = ["
        + ", ".join(f'{{ name = "{it}", number = {NUMBERS[it]}, public_key = "{key[it]}" }}' for it in names)
        + "]"
    )


def cranes_file(*names):
    return f"""key = {{ file = "crane.key" }}
tunnel = {{ addresses = ["10.88.0.2/24"] }}
[[peer]]
name = "centre"
id = 7
role = "responder"
{listed(*names)}
allowed = ["10.88.0.1"]
path = [{{ name = "fibre", listen = "0.0.0.0:7310" }}]
"""


def take_and_count(name):
    """Starts a console, takes the crane, and counts how many of 100 datagrams pass each way."""
    console = Endpoint(
        hosts[name],
        name,
        f"""key = {{ file = "{name}.key" }}
tunnel = {{ addresses = ["10.88.0.1/24"] }}
[[peer]]
name = "crane"
id = 7
role = "initiator"
public_key = "{key["crane"]}"
{listed(name)}
allowed = ["10.88.0.2"]
path = [{{ name = "fibre", connect = "10.7.{NUMBERS[name]}.2:7310" }}]
""",
    )
    console.command("take crane")
    console.wait_for("new_epoch", 6)
    with hosts[name].udp(("10.88.0.1", 9000)) as near, crane_host.udp(("10.88.0.2", 9000)) as far:
        for _ in range(100):
            near.sendto(b"down", far.getsockname())
            far.sendto(b"up", near.getsockname())
            time.sleep(0.03)
        return len(drain(far)), len(drain(near))


crane = Endpoint(crane_host, "crane", cranes_file("north"))
need(min(take_and_count("north")) > 50, "north did not reach the crane")
if CONTROL:
    crane.reload(cranes_file("north", "south"))
crane.reload(cranes_file("south"))
counts = take_and_count("south")
said = {it.get("reason") or it["message"] for it in crane.lines("refused", "obstacle")}
end(
    0 if min(counts) > 50 else 1,
    f"after the take, of 100 packets each way {counts} passed; the crane says {said or 'nothing'}",
)

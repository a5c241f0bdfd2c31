#!/usr/bin/env python3
"""A crane is handed to another host by a higher `generation`, and later back (docs/operations.md, "Hand a crane over").

While south has the crane, a program at north writes to the PLC on its old TCP connection in the tunnel, and closes it.
That write must never reach the PLC. With --control, the same two hand-overs are made with `hawser take`.
"""

import contextlib
import time

from rig import CONTROL, Endpoint, Host, background, end, keys, link, need, now, until

north_host, south_host, crane_host = Host(), Host(), Host()
link("north", north_host, "10.7.0.1/24", crane_host, "10.7.0.2/24")
link("south", south_host, "10.7.1.1/24", crane_host, "10.7.1.2/24")
key = keys("crane", "north", "south")
listed = f'consoles = [{{ name = "north", public_key = "{key["north"]}" }}, {{ name = "south", public_key = "{key["south"]}" }}]'


def console(name, address, generation):
    # A console's key moves with its crane, as `hawser fleet` writes it.
    return f"""key = {{ file = "{name if CONTROL else "north"}.key" }}
tunnel = {{ addresses = ["10.88.0.1/24"] }}
[[peer]]
name = "crane"
id = 7
role = "initiator"
public_key = "{key["crane"]}"
{listed if CONTROL else f"generation = {generation}"}
allowed = ["10.88.0.2"]
path = [{{ name = "fibre", connect = "{address}:7310" }}]
"""


crane = Endpoint(
    crane_host,
    "crane",
    f"""key = {{ file = "crane.key" }}
tunnel = {{ addresses = ["10.88.0.2/24"] }}
[[peer]]
name = "centre"
id = 7
role = "responder"
{listed if CONTROL else f'public_key = "{key["north"]}"'}
allowed = ["10.88.0.1"]
path = [{{ name = "fibre", listen = "0.0.0.0:7310" }}]
""",
)
north = Endpoint(north_host, "north", console("north", "10.7.0.2", 0))
if CONTROL:
    north.command("take crane")
north.wait_for("new_epoch", 6)

got = []


def serve(connection):
    with contextlib.suppress(OSError):
        while data := connection.recv(99):
            got.append((data, now()))


def plc(server):
    while True:
        background(serve, server.accept()[0])


def has(data):
    return [at for it, at in got if data in it]


background(plc, crane_host.server(("10.88.0.2", 502)))
old = north_host.connect(("10.88.0.2", 502))
old.send(b"north is in control")
need(until(lambda: has(b"north is in control")), "north did not reach the PLC")

south = Endpoint(south_host, "south", console("south", "10.7.1.2", 1))
if CONTROL:
    south.command("take crane")
south.wait_for("new_epoch", 6)
south_host.connect(("10.88.0.2", 502)).send(b"south is in control")
need(until(lambda: has(b"south is in control")), "south did not reach the PLC")
time.sleep(1)

written_at = now()
with contextlib.suppress(OSError):
    old.send(b"HOIST")
old.close()
time.sleep(4)
need(not has(b"HOIST"), "north still reached the PLC")

if CONTROL:
    north.command("take crane")
else:
    north.reload(console("north", "10.7.0.2", 2))
north.wait_for("new_epoch", 12)
north_host.connect(("10.88.0.2", 502)).send(b"north is back")
need(until(lambda: has(b"north is back")), "north did not get the crane back")
if at := until(lambda: has(b"HOIST"), 12):
    end(1, f"the PLC got a write that was {at[0] - written_at:.1f} s old, made while another host had the crane")
end(0, "the write never reached the PLC")

#!/usr/bin/env python3
"""A centre gets one more crane, with a console key of its own as in a fleet, and is restarted.

The first crane keeps its key, its file and its controller, so its TCP connection must go on. With --control the file
stays the same.
"""

from rig import CONTROL, Endpoint, end, keys, need, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'allowed = ["10.88.0.2"]',
    'allowed = ["10.88.0.1"]',
    'tunnel = { addresses = ["10.88.0.1/24"] }',
    'tunnel = { addresses = ["10.88.0.2/24"] }',
)
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch", 6)
server = crane_host.server(("10.88.0.2", 502))
client, plc = centre.connect(("10.88.0.2", 502)), server.accept()[0]
plc.settimeout(5)
client.send(b"read")
need(plc.recv(9) == b"read", "the PLC was not reached")
console.stop()
console.write(
    files[0]
    + (not CONTROL)
    * f"""[[peer]]
name = "another"
id = 8
role = "initiator"
key = {{ file = "its-console.key" }}
public_key = "{keys("another", "its-console")["another"]}"
allowed = ["10.88.0.3"]
path = [{{ name = "fibre", connect = "10.7.0.2:7311" }}]
"""
)
console.start()
console.wait_for("new_epoch", 6)
try:
    client.send(b"read")
    outcome = plc.recv(9)
except OSError as error:
    outcome = error
end(0 if outcome == b"read" else 1, f"after the restart the PLC got {outcome!r}")

#!/usr/bin/env python3
"""Two endpoints on one host each have a tunnel, to different cranes and networks, and both leave `device` at its
default.

Either the second must refuse to start, or both must work. In any case the first must go on. With --control the
second names another device.
"""

import subprocess
import time

from rig import CONTROL, HAWSER, Endpoint, drain, end, keys, need, pair_of_files, two_hosts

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
plc = crane_host.udp(("10.88.0.2", 502))


def count():
    for client in [centre.udp() for _ in range(100)]:
        client.sendto(b"read", ("10.88.0.2", 502))
        time.sleep(0.005)
    time.sleep(0.3)
    return len(drain(plc))


need(count() >= 90, "the crane was not reached")
with open("second.toml", "w") as file:
    file.write(f"""key = {{ file = "second.key" }}
tunnel = {{ addresses = ["10.99.0.1/24"]{', device = "hawser1"' * CONTROL} }}
[[peer]]
name = "another"
id = 8
role = "initiator"
public_key = "{keys("another", "second")["another"]}"
allowed = ["10.99.0.2"]
path = [{{ name = "fibre", connect = "10.7.0.2:7311" }}]
""")
second = centre.start(HAWSER, "endpoint", "second.toml", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(1.5)
arrived = count()
end(
    1 if arrived < 90 else 0,
    f"the second {'runs' if second.poll() is None else 'did not start'}, and {arrived} of 100 clients reach the first one's crane",
)

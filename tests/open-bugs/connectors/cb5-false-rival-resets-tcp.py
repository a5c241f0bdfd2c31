#!/usr/bin/env python3
"""A console with a TCP connection in its tunnel is killed and started again, and its path then fails for 4 s. No other
process has its key, and control never changes. The connection must outlast that. With --control the path fails only
two seconds after the start."""

import signal
import time

from rig import CONTROL, Endpoint, end, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'allowed = ["10.88.0.2"]',
    'allowed = ["10.88.0.1"]',
    'tunnel = { addresses = ["10.88.0.1/24"] }',
    'tunnel = { addresses = ["10.88.0.2/24"] }',
)
crane, console = Endpoint(crane_host, "crane", files[1]), Endpoint(centre, "console", files[0])
console.wait_for("new_epoch", 6)
server = crane_host.server(("10.88.0.2", 502))
client = centre.connect(("10.88.0.2", 502))
plc = server.accept()[0]
plc.settimeout(5)
client.send(b"before")
plc.recv(99)
time.sleep(1)
console.stop(signal.SIGKILL)
console.start()
time.sleep(2 if CONTROL else 0.02)
centre.sh("tc qdisc add dev fibre root pfifo limit 0")
time.sleep(4)
centre.sh("tc qdisc del dev fibre root")
console.wait_for("new_epoch", 6)
time.sleep(2)
alarms = [it["alarm"] for it in console.lines("alarm")]
try:
    client.send(b"after")
    plc.recv(99)
except ConnectionResetError:
    end(1, f"the connection was reset; the console's alarms: {alarms}")
end(0, f"the connection went on; the console's alarms: {alarms}")

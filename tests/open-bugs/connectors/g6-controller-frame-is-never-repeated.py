#!/usr/bin/env python3
"""The crane's program reads framed commands. It stalls for a second, so its socket overflows, and south takes the
crane meanwhile.

Each message that it reads afterwards must be from the console that was last named to it. With --control it does not
stall.
"""

import sys
import time

from rig import CONTROL, Endpoint, Host, background, drain, end, frame, keys, link, need, now

centre, crane_host = Host(), Host()
link("fibre", centre, "10.7.0.1/24", crane_host, "10.7.0.2/24")
NAMES = "north", "south"
key = keys("crane", *NAMES)
listed = "consoles = [" + ", ".join(f'{{ name = "{it}", public_key = "{key[it]}" }}' for it in NAMES) + "]"
program = crane_host.udp(("127.0.0.1", 7400), buffer=212992 // 2)
crane = Endpoint(
    crane_host,
    "crane",
    f"""key = {{ file = "crane.key" }}
[[peer]]
name = "centre"
id = 7
role = "responder"
{listed}
receive = [{{ name = "commands", gateway = "127.0.0.1:7400", framed = true }}]
path = [{{ name = "fibre", listen = "0.0.0.0:7310" }}]
""",
)
north, south = (
    Endpoint(
        centre,
        name,
        f"""key = {{ file = "{name}.key" }}
[[peer]]
name = "crane"
id = 7
role = "initiator"
public_key = "{key["crane"]}"
{listed}
send = [{{ name = "commands", gateway = "127.0.0.1:{5000 + number}" }}]
path = [{{ name = "fibre", connect = "10.7.0.2:7310" }}]
""",
    )
    for number, name in enumerate(NAMES)
)
north.command("take crane")
centre.start(
    sys.executable,
    "-c",
    """import socket, time
it = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for _ in range(30_000):
    time.sleep(0.001)
    for number in 0, 1:
        it.sendto(bytes([number]) * 200, ("127.0.0.1", 5000 + number))
""",
)
named, right, wrong = None, [0, 0], 0


def read_for(seconds):
    global named, wrong
    stop = now() + seconds
    while now() < stop:
        time.sleep(0.002)
        for kind, _, number, value, message in map(frame, drain(program)):
            if kind == 9:
                named = number if value else None
            elif kind == 1 and time.monotonic_ns() <= value:
                right[message[0]] += message[0] == named
                wrong += message[0] != named


read_for(1)
need(right[0] and not wrong, "north's commands did not arrive")
taking = background(lambda: (time.sleep(0.6), south.command("take crane"), time.sleep(0.3)))
while taking.is_alive():
    (read_for if CONTROL else time.sleep)(0.05)
read_for(5)
need(right[1] or wrong, "south's commands did not arrive")
end(
    1 if wrong else 0,
    f"{wrong} valid commands were not from the console last named, and {right[1]} of south's were; it ends with {NAMES[named] if named is not None else None} named",
)

#!/usr/bin/env python3
"""A framed stream goes to an application on another host, which does not answer ARP for 1.5 s. A reload changes the
stream meanwhile.

The old epoch ends cleanly, so its frames must cover every number, and name the message that arrives late. With
--control there is no reload.
"""

import time

from rig import CONTROL, Endpoint, Host, background, end, frame, link, need, now, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
app = Host()
link("lan", crane_host, "192.168.1.1/24", app, "192.168.1.2/24")
files = pair_of_files(
    key,
    'send = [{ name = "commands", gateway = "127.0.0.1:5000" }]',
    'receive = [{ name = "commands", gateway = "192.168.1.2:7400", framed = true }]',
)
program, joystick = app.udp(("192.168.1.2", 7400), buffer=4 << 20), centre.udp()
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
console.wait_for("new_epoch")
frames = []
background(lambda: [frames.append((frame(program.recv(99)), now())) for _ in iter(int, 1)])


def send(count):
    for _ in range(count):
        joystick.sendto(b"%f" % now(), ("127.0.0.1", 5000))
        time.sleep(0.01)


send(50)
app.sh("ip link set lan arp off")
crane_host.sh("ip neighbour flush dev lan")
send(100)
if not CONTROL:
    crane.reload(files[1].replace("framed = true", 'framed = true, silent_after = "10s"'))
send(50)
app.sh("ip link set lan arp on")
send(200)
console.stop()
time.sleep(0.5)
ended = crane.lines("epoch_ended")[0]
need(ended["clean"], "the epoch did not end cleanly")
own = [(it, at) for it, at in frames if it[1] == int(ended["epoch"], 16)]


def numbers(wanted):
    return {
        n
        for (kind, _, first, count, _), _ in own
        if kind == wanted
        for n in range(first, first + (1 if kind == 1 else count))
    }


missing = set(range(ended["next"])) - numbers(1) - numbers(2)
ages = [
    round(at - float(it[4]), 2) for it, at in own if it[0] == 1 and at - float(it[4]) > 0.5 and it[2] not in numbers(3)
]
has_end = any(it[0] == 5 for it, _ in own)
end(
    1 if missing or ages or not has_end else 0,
    f"{len(missing)} of {ended['next']} numbers have no frame; ages with no `late` frame: {ages}; the end was told: {has_end}",
)

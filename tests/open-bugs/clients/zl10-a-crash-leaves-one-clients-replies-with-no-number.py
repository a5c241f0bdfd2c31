#!/usr/bin/env python3
"""ZL10. A crash leaves the two-way replies that wait for one client's ARP with no number, if another client's have passed them.

A server streams replies to two clients on two machines. One machine goes silent, and 0.3 s later the centre is killed. docs/log.md: messages
"that a gateway had not yet handed over get their numbers" as `lost_after_end`. In the control both machines go silent.
"""

import signal
import time

from rig import CONTROL, Endpoint, Host, end, file_of, link, listen, need, paced, two_hosts, until

centre, crane = two_hosts()
machines, got = [Host(), Host()], []
service = Endpoint(
    centre, "centre", file_of("centre", 'two_way = [{ name = "plc", listen = "0.0.0.0:5020", deadline = "1s" }]')
)
far = Endpoint(
    crane, "crane", file_of("crane", 'two_way = [{ name = "plc", forward_to = "127.0.0.1:502", deadline = "1s" }]')
)
server = crane.udp(("127.0.0.1", 502))
requests = listen(server)
far.wait_for("new_epoch", 2)
time.sleep(1)
for n, machine in enumerate(machines):
    link(f"lan{n}", centre, f"192.168.{n}.1/24", machine, f"192.168.{n}.10/24")
    client = machine.udp(("0.0.0.0", 0))
    got.append(listen(client))
    client.sendto(b"subscribe", (f"192.168.{n}.1", 5020))
    need(until(lambda: len(requests) > n), "no request came")


def send(numbers):
    return [server.sendto(b"%d" % numbers[it], requests[it % 2][2]) for it in paced(len(numbers), 200)]


send(range(200))
time.sleep(1)
for n in range(1 + CONTROL):
    machines[n].sh(f"ip link set lan{n} arp off"), centre.sh(f"ip neighbour flush dev lan{n}")
send(range(200, 260))
time.sleep(0.05)
service.stop(signal.SIGKILL)
time.sleep(0.3)
service.start()
time.sleep(2.5)
read = {int(it[1]) for own in got for it in own}
need(set(range(200)) <= read, "replies were lost before the fault")
lines = [
    it
    for it in service.all_lines("lost", "lost_among", "lost_after_end", "late", "unreported", "late_earlier")
    if it["stream"] == "plc.replies"
]


def span(it):
    return set(range(it["first"], it["first"] + it["count"]))


missing = set(range(260)) - read - {n for it in lines if it["event"] != "late_earlier" for n in span(it)}
# A line of `late_earlier` counts those of its span that were handed over.
unnamed = len(missing) - sum(it["late"] - len(span(it) & read) for it in lines if it["event"] == "late_earlier")
print([{key: it[key] for key in ("event", "first", "count", "late") if key in it} for it in lines], crane.outcomes())
end(unnamed > 0, f"{260 - len(read)} replies never came, and no line counts {unnamed} of them")

#!/usr/bin/env python3
"""XL8. Sends that wait in a ring when their service dies never get a number at the receiver.

A program sends 100 commands a second on a ring. Its service hangs for 1.5 s and is then killed and started again, as the
packaged unit does with one that is stuck. Every send has succeeded, and has its number. docs/log.md: "messages that were
sent but never heard of" are reported by the receiver at the next epoch. In the control a cut takes the place of the hang.
"""

import signal
import time

from rig import CONTROL, Endpoint, Program, end, file_of, need, two_hosts, until

centre, crane = two_hosts()
Endpoint(crane, "crane", file_of("crane", 'receive = [{ name = "commands", ring = true }]'))
service = Endpoint(centre, "centre", file_of("centre", 'send = [{ name = "commands", ring = true }]'))
reader = Program(
    crane,
    "endpoint = hawser.Endpoint.attach('crane.sock'); background(read, endpoint.peer('far').receiver('commands'))",
)
SEND = """def send(count):
    for _ in range(count):
        sent = commands.send(b"hoist")
        note(kind="Sent", epoch=sent.epoch, seq=sent.seq)
        time.sleep(0.01)"""
console = Program(
    centre,
    SEND,
    "endpoint = hawser.Endpoint.attach('centre.sock'); commands = endpoint.peer('far').sender('commands')",
    "background(read, commands.events()); commands.wait_for_epoch(5)",
    "send(100)",
)
crane.firewall("iifname fibre drop") if CONTROL else service.process.send_signal(signal.SIGSTOP)
console("send(150)")
service.stop(signal.SIGKILL)
CONTROL and crane.no_firewall()
service.start()
need(until(lambda: len(console.events("NewEpoch")) > 1), "no new epoch")
console("send(100)")
time.sleep(1)
epoch, told, current = console.events("Sent")[0]["epoch"], set(), None
for it in reader.events():
    current = it["epoch"] if it["kind"] == "NewEpoch" else current
    if it["kind"] in ("Message", "Lost", "LostAfterEnd") and it.get("epoch", current) == epoch:
        told |= set(range(*it["numbers"])) if "numbers" in it else {it["seq"]}
missing = {it["seq"] for it in console.events("Sent") if it["epoch"] == epoch} - told


def show(program):
    return [
        {key: it[key] for key in it if key in ("kind", "next", "confirmed", "numbers")}
        for it in program.events("EpochEnded", "LostAfterEnd")
    ]


print(f"the sender has {show(console)}, and the receiver {show(reader)}")
end(bool(missing), f"{len(missing)} of 250 sends were neither delivered nor reported to the receiver")

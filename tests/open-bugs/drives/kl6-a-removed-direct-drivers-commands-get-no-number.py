#!/usr/bin/env python3
"""A reload removes a direct driver from its crane's host. The crane ends the drive, but the desk goes on numbering commands, and
the crane never hears of those. With --control the desk drives through the host."""

import signal

from rig import A, Port, crane, desk, main, sleep


def without(text, name):
    text, _, api = text.partition("\n[api]")
    peers = (it for it in text.split("[[peer]]") if not it.startswith(f'\nname = "{name}"'))
    return "[[peer]]".join(peers) + "\n[api]" + api


def play(control):
    port = Port(hosts={A: [1]}, standby={}, desks=[1, 2], direct=[] if control else [1], tunnel="", takeover=None).up()
    port.seat(A, 1, 1)
    sleep(1)
    port.edits[A] = lambda text: without(text, desk(1))
    port.write(), port.reload(A)
    sleep(3)
    port.stop(desk(1), signal.SIGTERM)
    sleep(1.5)
    sent = sum(it["next"] for it in port.log(desk(1), "epoch_ended") if it["stream"] == "commands")
    missing = sent - port.numbers(crane(1))
    return missing > 0 and f"{missing} of {sent} commands have no number at the crane"


main(play)

#!/usr/bin/env python3
"""ZL7. Through a host, a desk counts its commands as `received`, even if they never reach the crane.

A desk drives through its host. The way from the host to the crane is cut for 3 s. docs/gateways.md: "Only a reader on a ring or
the library makes a message `received`". There is none here. In the control the drive is direct, and nothing is cut.
"""

import collections
import re
import subprocess

from rig import FIELD, A, Port, crane, desk, main, now, sleep


def outcomes():
    text = subprocess.run(
        f"ip netns exec {desk(1)} curl --noproxy '*' -s 127.0.0.1:9740/metrics",
        shell=True,
        capture_output=True,
        text=True,
    ).stdout
    found = re.findall(r'^hawser_stream_sent_outcomes_total\{.*stream="commands",outcome="(\w+)"\} (\d+)', text, re.M)
    return sum((collections.Counter({it: int(count)}) for it, count in found), collections.Counter())


def play(control):
    port = Port(
        desks=[1],
        takeover=None,
        standby={},
        direct=[1] * control,
        edits={desk(1): lambda text: 'metrics = "127.0.0.1:9740"\n' + text},
    )
    port.up()
    sleep(1)
    port.seat(A, 1, 1)
    sleep(1)
    control or port.cut(port.ways(FIELD, crane(1), both=False))
    sleep(0.5)
    since, before = now(), outcomes()
    sleep(3)
    counts, got = outcomes() - before, len(port.commands_of(1, 1, since))
    print(f"the crane's program got {got} commands; the desk counts {dict(counts)}")
    assert counts or not control
    if counts["received"]:
        return f"{counts['received']} count as received, and {got} arrived"


main(play)

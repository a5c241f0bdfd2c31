#!/usr/bin/env python3
"""A desk's machine has net.ipv4.ip_default_ttl = 128. Its panel uses a fixed UDP port, as FINS and BACnet do, and opens its
socket anew after the assignment, as the manual says. It never reaches the next crane. --control leaves the TTL at 64."""

from rig import CRANE_IP, A, B, Plc, Port, crane, desk, echoes, main, sh, sleep, sock


def panel():
    it = sock(desk(1))
    it.settimeout(0.3), it.bind(("", 9600)), it.connect((CRANE_IP, 502))
    return it


def play(control):
    port = Port(desks=[1])
    sh(f"ip netns exec {desk(1)} sh -c 'echo {64 if control else 128} >/proc/sys/net/ipv4/ip_default_ttl'")
    Plc(crane(1)), Plc(crane(2))
    port.up().seat(A, 1, 1)
    with panel() as it:
        assert echoes(it)
    port.seat(B, 1, 2)
    answered = 0
    for _ in range(20):
        with panel() as it:
            answered += echoes(it)
        sleep(0.5)
    print(f"{answered} of 20 new sockets were answered")
    return answered < 15 and "the desk in control cannot reach its PLC"


main(play)

#!/usr/bin/env python3
"""XS1. When a large host restarts, its own sockets can take the source ports of some of its gateways.

250 cranes have four bare camera streams each, and three paths. The host has 18 threads, as the sizing table has it. It
is restarted up to 40 times. No other program opens a port meanwhile. With --control there are two cranes.
"""

import re
import signal
import socket

from rig import CONTROL, Port, ip, main, now, say, sh, sleep

CRANES, CAMERAS = 2 if CONTROL else 250, 4


def play():
    port = Port(CRANES, 0, {"h1": f"1-{CRANES}"}, bundle=128, delays=(0, 0, 0), centre="threads = 18")
    text = '[[stream]]\nname = "camera-{0}"\nfrom = "crane"\ncrane_gateway = "127.0.0.1:{1}"\ncentre_gateway_base = "127.0.0.1:{1}"\nport_step = 2\n'
    port.inventory = port.inventory.replace(
        "[centre.north]", "".join(text.format(it, 8000 + 1000 * it) for it in range(CAMERAS)) + "[centre.north]"
    )
    port.make_files()
    players = {
        (n, 8000 + 1000 * it): socket.socket(type=socket.SOCK_DGRAM) for n in port.cranes for it in range(CAMERAS)
    }
    for (n, base), player in players.items():
        player.bind(("127.0.0.1", base + 2 * n))
        player.setblocking(False)
    camera = socket.socket(type=socket.SOCK_DGRAM)
    camera.bind(("0.0.0.0", 7000))

    def source_ports(mark):
        seen, until = {}, now() + 20
        while len(seen) < len(players):
            assert now() < until, "the streams did not come up"
            for n, base in players.keys() - seen.keys():
                camera.sendto(mark, (ip(2, n), base))
            sleep(0.3)
            for key, player in players.items():
                try:
                    while True:
                        data, (_, source) = player.recvfrom(99)
                        if data == mark:
                            seen[key] = source
                except BlockingIOError:
                    pass
        return seen

    port.start_all()
    last, moved = source_ports(b"start"), 0
    for restart in range(40):
        port.stop("h1", signal.SIGTERM)
        port.start("h1")
        new = source_ports(b"%d" % restart)
        own = {int(it) for it in re.findall(rf":(\d+) .*pid={port.processes['h1'].pid},", sh("ss -uanp"))}
        gone = [last[it] for it in new if new[it] != last[it]]
        taken = [it for it in gone if it in own]
        say(
            f"restart {restart + 1}: {len(gone)} of {len(new)} streams come from another port; the host itself holds {len(taken)} of the old ports"
        )
        last, moved = new, moved + len(taken)
        if moved >= 2:
            break
    return moved and f"{moved} streams changed their source port, since the host had taken it for another socket"


main(play)

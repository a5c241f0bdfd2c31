#!/usr/bin/env python3
"""A host starts with two cranes, and gets 94 more by reloads, as in a rolling upgrade. It keeps one thread, and nothing warns.

With --control it starts with all. It needs at least two cores.
"""

from pathlib import Path

from rig import NEW, main, need, said, wait_for

PORT = """
tokens_expire = "2099-01-01"
centre.north.hosts.north-1 = "1-%d"
pool = [
  { name = "fibre", rate = "45Mbit/s", min_delay = "0ms", relays = [{ numbers = "1", address = "127.0.1.{n}:7100" }] },
  { name = "5g", rate = "40Mbit/s", min_delay = "0ms", relays = [{ numbers = "2", address = "127.0.1.{n}:7100" }] },
  { name = "microwave", rate = "30Mbit/s", min_delay = "0ms", relays = [{ numbers = "3", address = "127.0.1.{n}:7100" }] },
]
stream = [
  { name = "video", from = "crane", framed = true, crane_gateway = "127.0.0.1:7300", centre_gateway_base = "127.0.0.1:10000" },
  { name = "commands", from = "centre", framed = true, crane_gateway = "127.0.0.1:7302", centre_gateway_base = "127.0.0.1:20000" },
]
"""


def start(port):
    runs = len(port.log("north-1", "ready")) if port.processes else 0
    port.start("north-1", NEW)
    need(wait_for(lambda: len(port.log("north-1", "ready")) > runs, 30), "the host does not start")


def workers(port):
    names = [it.read_text().strip() for it in Path(f"/proc/{port.processes['north-1'].pid}/task").glob("*/comm")]
    return sum(it.removeprefix("hawser-").isdigit() for it in names)


def play(port, control):
    words = ""
    for cranes in [96] if control else [2, 48, 96]:
        words += port.fleet(PORT % cranes).stderr
        port.deploy("north-1")
        if port.processes:
            need((done := port.reload("north-1")).returncode == 0, said(done))
            words += said(done)
        else:
            start(port)
    words += Path("north-1.err").read_text() + Path("north-1.log").read_text()
    warned, has = any("thread" in it and "warn" in it for it in words.splitlines()), workers(port)
    port.stop("north-1")
    start(port)
    need((due := workers(port)) > 1, "it needs more cores")
    return has < due and not warned and f"96 cranes are on {has} thread, where a start gives {due}, with no warning"


main(play)

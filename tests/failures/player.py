"""Drives one `player.c`, which plays hops and applications."""

import struct
import subprocess
from pathlib import Path
from typing import NamedTuple

SENT, DELIVERED, LOST, NEW_EPOCH, STALL = 0, 1, 2, 4, 99


class Link(NamedTuple):
    name: str
    mbit: int
    centre_ms: int
    crane_ms: int
    min_delay_ms: int
    jitter_ms: int


LINKS = [Link("fibre", 45, 2, 6, 6, 0), Link("5g", 40, 5, 20, 22, 2), Link("microwave", 30, 10, 30, 35, 1)]


class Row(NamedTuple):
    """A stall has its start in place of the epoch. For its message, a loss has its count, and wrong bytes -2."""

    kind: int
    sink: int
    nanos: int
    epoch: int
    writer: int
    message: int

    @property
    def at(self) -> float:
        return self.nanos / 1e9


def local(port: int) -> str:
    return f"127.0.0.1:{port}"


def relay_port(number: int) -> int:
    """Where it listens. The first crane, the hosts and that crane's desks reach it through the next three ports."""
    return 11000 + 10 * number


def relays_of(link: Link) -> list[int]:
    return [(LINKS.index(link) + 1) * 10 + it for it in (1, 2)]


class Player:
    def __init__(self, record: str, seed: int) -> None:
        self.record = Path(record)
        self.process = subprocess.Popen(["../player", record], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.links: dict[str, dict[str, float]] = {}
        self.wires = 0
        self.tell(f"seed {seed}")

    def tell(self, line: str) -> list[int]:
        assert self.process.stdout
        print(line, file=self.process.stdin, flush=True)
        return [int(it) for it in self.process.stdout.readline().split()]

    def link(self, name: str, **settings: float) -> None:
        clean: dict[str, float] = dict(id=len(self.links), delay=0, jitter=0, loss=0, burst=1, fade=0, cut=0, mbit=0)
        link = self.links.setdefault(name, clean)
        link.update(settings)
        self.tell("link " + " ".join(map(str, link.values())))

    def last_hop(self, name: str, link: Link, fades: bool) -> None:
        """The link between one crane and a pool."""
        loss = dict(loss=0.05, burst=20, fade=10 * fades) if link.jitter_ms else dict(loss=0.0001)
        self.link(name, delay=link.crane_ms, jitter=link.jitter_ms, mbit=link.mbit, **loss)

    def wire(self, port: int, to: int, link: str) -> int:
        self.tell(f"wire {self.wires} {port} {to} {self.links[link]['id']}")
        self.wires += 1
        return self.wires - 1

    def rows(self) -> list[Row]:
        self.tell("flush")
        data = self.record.read_bytes()
        return [Row(*it) for it in struct.iter_unpack("iiqQii", data[: len(data) // 32 * 32])]

    def end(self) -> None:
        self.process.kill()
        self.process.wait()

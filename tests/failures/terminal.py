"""One crane, two hosts, six relays, two desks and a recorder, from the unchanged files of `hawser fleet`."""

import json
import os
import signal
import struct
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

HAWSER = os.path.abspath(os.environ.get("HAWSER", "target/release/hawser"))
CRANE, HOST, STANDBY = "crane-0001", "north-1", "south-1"
# The number of each writer and sink is 0 for the crane, and otherwise that of its desk.
AT_CRANE, RECORDER = 0, 3
SENT, DELIVERED, NEW_EPOCH, STALL = 0, 1, 4, 99


class Link(NamedTuple):
    name: str
    mbit: int
    centre_ms: int
    crane_ms: int
    min_delay_ms: int
    jitter_ms: int


LINKS = [Link("fibre", 45, 2, 6, 6, 0), Link("5g", 40, 5, 20, 22, 2), Link("microwave", 30, 10, 30, 35, 1)]


class Row(NamedTuple):
    """In the player's record, a stall has its start in place of the epoch, and wrong bytes a negative message."""

    kind: int
    sink: int
    nanos: int
    epoch: int
    writer: int
    message: int

    @property
    def at(self) -> float:
        return self.nanos / 1e9


@dataclass(frozen=True)
class Options:
    far: bool
    fades: bool
    down: bool


def toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f'"{key}" = {toml(it)}' for key, it in value.items()) + "}"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def hawser(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([HAWSER, *map(str, words)], capture_output=True, text=True, timeout=60)


def local(port: int) -> str:
    return f"127.0.0.1:{port}"


def relay_port(number: int) -> int:
    """Where it listens. Cranes, hosts and desks reach it through the next three ports."""
    return 11000 + 10 * number


class Terminal:
    def __init__(self, seed: int, options: Options) -> None:
        self.options = options
        self.player = subprocess.Popen(
            ["../player", "record"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.links: dict[str, dict[str, float]] = {}
        self.wires = 0
        # The wire from the crane to each relay.
        self.last_hops: dict[str, int] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.notes: list[str] = []
        self.driver = 1
        # When a change of desks was asked for, and when it was confirmed.
        self.changed: tuple[float, float] | None = None
        self.tell(f"seed {seed}")
        inventory = self.inventory()
        Path("inventory.toml").write_text("".join(f"{key} = {toml(it)}\n" for key, it in inventory.items()))
        done = hawser("fleet", "inventory.toml", "--out", "fleet")
        assert done.returncode == 0, done.stderr
        self.files = {it.stem: it for it in sorted(Path("fleet").rglob("*.toml"), reverse=True)}
        # A desk that calls the crane's relays itself has its own way to them.
        for file in self.files["desk-0001"], self.files["desk-0002"]:
            for port in (relay_port(int(relay[-2:])) for relay in self.last_hops):
                file.write_text(file.read_text().replace(local(port + 2), local(port + 3)))
        for number, port in enumerate([7302, 7410, 7420, 7430]):
            self.tell(f"sink {number} {port}")

    def inventory(self) -> dict[str, Any]:
        pools = [self.pool(index, link) for index, link in enumerate(LINKS, 1)]
        video = {"name": "video", "from": "crane", "crane_gateway": local(7300), "desk_gateway": local(7400)}
        commands = {"name": "commands", "from": "centre", "crane_gateway": local(7302), "desk_gateway": local(7402)}
        (video if self.options.down else commands)["priority"] = "high"
        in_room = {"address": local(7409)}
        if self.options.far:
            pools.append(self.wan())
        return {
            "tokens_expire": "2099-01-01",
            "take_waiting": True,
            "takeover_after": "500ms",
            "pool": pools,
            "stream": [{**it, "framed": True} for it in (video, commands)],
            "centre": {
                "north": {"hosts": {HOST: "1"}, "threads": 1},
                "south": {"hosts": {}, "standby": {STANDBY: "1"}, "threads": 1},
            },
            "desks": [
                dict(numbers="1-2", may="control", port_step=10, **{"pools": ["wan"]} if self.options.far else in_room),
                dict(numbers="3", may="watch", port_step=10, **in_room),
            ],
        }

    def pool(self, index: int, link: Link) -> dict[str, Any]:
        name, relays = link.name, []
        loss = dict(loss=0.05, burst=20, fade=10 * self.options.fades) if link.jitter_ms else dict(loss=0.0001)
        self.link(name, delay=link.crane_ms, jitter=link.jitter_ms, mbit=link.mbit, **loss)
        self.link(f"{name} at a host", delay=link.centre_ms)
        self.link(f"{name} at a desk", delay=link.centre_ms + 8 * self.options.far)
        for number in index * 10 + 1, index * 10 + 2:
            port, self.last_hops[f"{name}-{number}"] = relay_port(number), self.wires
            for step, hop in enumerate([name, f"{name} at a host", f"{name} at a desk"], 1):
                self.wire(port + step, port, hop)
            relays.append(
                dict(numbers=str(number), listen=local(port), crane_address=local(port + 1), address=local(port + 2))
            )
        return dict(name=name, rate=f"{link.mbit}Mbit/s", min_delay=f"{link.min_delay_ms}ms", relays=relays, threads=1)

    def wan(self) -> dict[str, Any]:
        self.link("wan", delay=4)
        relays = []
        for number, port in (41, 12000), (42, 12010):
            self.wire(port + 1, port, "wan")
            relays.append(dict(numbers=str(number), listen=local(port), address=local(port + 1)))
        return dict(name="wan", rate="1Gbit/s", min_delay="8ms", cranes=False, relays=relays, threads=1)

    def tell(self, line: str) -> list[int]:
        assert self.player.stdout
        print(line, file=self.player.stdin, flush=True)
        return [int(it) for it in self.player.stdout.readline().split()]

    def link(self, name: str, **settings: float) -> None:
        clean: dict[str, float] = dict(id=len(self.links), delay=0, jitter=0, loss=0, burst=1, fade=0, cut=0, mbit=0)
        link = self.links.setdefault(name, clean)
        link.update(settings)
        self.tell("link " + " ".join(map(str, link.values())))

    def wire(self, port: int, to: int, link: str) -> None:
        self.tell(f"wire {self.wires} {port} {to} {self.links[link]['id']}")
        self.wires += 1

    def start(self, *nodes: str) -> None:
        for node in nodes:
            file = self.files[node]
            with open(f"{node}.log", "a") as log, open(f"{node}.err", "a") as errors:
                words = [HAWSER, "relay" if "relays" in file.parts else "endpoint", str(file)]
                self.running[node] = subprocess.Popen(words, stdout=log, stderr=errors)

    def kill(self, *nodes: str, how: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            self.running[node].send_signal(how)
        for node in nodes:
            self.running.pop(node).wait()

    def pause(self, node: str, ms: int) -> None:
        self.running[node].send_signal(signal.SIGSTOP)
        time.sleep(ms / 1000)
        self.running[node].send_signal(signal.SIGCONT)

    def assign(self, desk: int, mode: str = "control") -> bool:
        return not hawser("desk", mode, f"desk-{desk:04}", CRANE).returncode

    def change_desk(self, desk: int) -> None:
        self.driver, asked = desk, time.monotonic()
        assert self.assign(desk), "the change has failed"
        self.changed = asked, time.monotonic()
        self.notes.append(f"the command took {(self.changed[1] - asked) * 1e3:.0f} ms")

    def begin(self) -> None:
        """Desk 1 drives, and all three writers send."""
        self.start(*self.files)
        until = time.monotonic() + 15
        while not (self.assign(RECORDER, "watch") and self.assign(1)):
            errors = "".join(it.read_text()[-300:] for it in Path().glob("*.err"))
            assert time.monotonic() < until, f"the terminal has not come up: {errors}"
            time.sleep(0.1)
        for writer, port in enumerate([7300, 7412, 7422]):
            is_video = (writer == AT_CRANE) != self.options.down
            self.tell(f"send {writer} {port} " + ("250 8 1200" if is_video else "100 1 100"))
        time.sleep(2)

    def carried(self, *pools: str) -> dict[str, int]:
        """The bytes between the crane and each relay of these pools."""
        return {it: sum(self.tell(f"bytes {wire}")) for it, wire in self.last_hops.items() if it.startswith(pools)}

    def active_relay(self, pool: str) -> str:
        before = self.carried(pool)
        time.sleep(0.3)
        after = self.carried(pool)
        return max(after, key=lambda it: after[it] - before[it])

    def processor_seconds(self) -> dict[str, float]:
        return {
            node: sum(int(it.read_text().split()[0]) for it in Path(f"/proc/{child.pid}/task").glob("*/schedstat"))
            / 1e9
            for node, child in self.running.items()
        }

    def rows(self) -> list[Row]:
        self.tell("flush")
        data = Path("record").read_bytes()
        return [Row(*it) for it in struct.iter_unpack("iiqQii", data[: len(data) // 32 * 32])]

    def end(self) -> None:
        self.kill(*self.running)
        self.player.kill()
        self.player.wait()

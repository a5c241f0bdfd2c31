"""One crane, two hosts, six relays, two desks and a recorder, and perhaps a crowd, from the files of `hawser fleet`."""

import json
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from crowd import CRANES_EACH, Crowd, desk_of
from player import LINKS, STALL, Link, Player, Row, local, relay_port, relays_of

HAWSER = os.path.abspath(os.environ.get("HAWSER", "target/release/hawser"))
CRANE, HOST, STANDBY = "crane-0001", "north-1", "south-1"
CRANE_METRICS = local(7301)
# The number of each writer and sink is 0 for the crane, and otherwise that of its desk.
AT_CRANE, RECORDER, UPLOAD = 0, 3, 4


@dataclass(frozen=True)
class Options:
    far: bool
    fades: bool
    down: bool
    through_host: bool
    # With the first, and how many messages a second each of the others sends.
    cranes: int
    rate: int
    upload: bool


def toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f'"{key}" = {toml(it)}' for key, it in value.items()) + "}"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def hawser(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([HAWSER, *map(str, words)], capture_output=True, text=True, timeout=60)


def build_player(home: str) -> None:
    """Puts it where a `Player` in a folder of `home` finds it, and has it note each core's stalls there."""
    player = f"{home}/player"
    subprocess.run(["cc", "-O2", "-w", "-o", player, Path(__file__).with_name("player.c"), "-lm"], check=True)
    for core in os.sched_getaffinity(0):
        with open(f"{home}/stalls{core}", "w") as stalls:
            subprocess.Popen(["taskset", "-c", str(core), player], stdout=stalls)


def longest_stall_ms(rows: list[Row], since: float, until: float) -> float:
    lines = (line for it in Path("..").glob("stalls*") for line in it.read_text().splitlines(keepends=True))
    spans = [(int(line.split()[0]), int(line.split()[1])) for line in lines if line.endswith("\n")]
    spans += [(it.epoch, it.nanos) for it in rows if it.kind == STALL]
    return max(((end - start) / 1e6 for start, end in spans if since < end / 1e9 < until), default=0)


def start_service(node: str, file: Path, kind: str) -> subprocess.Popen[bytes]:
    with open(f"{node}.log", "a") as log, open(f"{node}.err", "a") as errors:
        return subprocess.Popen([HAWSER, kind, str(file)], stdout=log, stderr=errors)


def moved(text: str, addresses: dict[str, str]) -> str:
    return re.sub(r"127\.0\.0\.1:\d+", lambda it: addresses.get(it[0], it[0]), text)


class Terminal(Player):
    def __init__(self, seed: int, options: Options) -> None:
        super().__init__("record", seed)
        self.options = options
        # The wire from the crane to each relay.
        self.last_hops: dict[str, int] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.notes: list[str] = []
        self.driver = 1
        # When a change of desks was asked for, and when it was confirmed.
        self.changed: tuple[float, float] | None = None
        # When the relays had the revocation.
        self.revoked_at: float | None = None
        others = range(2, options.cranes + 1)
        shares = (others[it : it + CRANES_EACH] for it in range(0, len(others), CRANES_EACH))
        self.crowd = [Crowd(it, seed, options.far, options.fades) for it in shares]
        self.listed = self.inventory()
        self.write_fleet()
        self.files = {it.stem: it for it in sorted(Path("fleet").rglob("*.toml"), reverse=True)}
        # A desk that calls the crane's relays itself has its own way to them.
        ports = [relay_port(relay) for link in LINKS for relay in relays_of(link)]
        moves = dict.fromkeys(["desk-0001", "desk-0002"], {local(it + 2): local(it + 3) for it in ports})
        for node, own in [*moves.items(), *(it for share in self.crowd for it in share.moves.items())]:
            self.move(node, own)
        self.move(CRANE, {}, f'metrics = "{CRANE_METRICS}"\n')
        for number, port in enumerate([7302, 7410, 7420, 7430, 30001]):
            self.tell(f"sink {number} {port}")

    def write_fleet(self) -> None:
        Path("inventory.toml").write_text("".join(f"{key} = {toml(it)}\n" for key, it in self.listed.items()))
        done = hawser("fleet", "inventory.toml", "--out", "fleet")
        assert done.returncode == 0, done.stderr

    def move(self, node: str, addresses: dict[str, str], top: str = "") -> None:
        """Has a node run a copy of its file, with other addresses and perhaps more keys."""
        text, self.files[node] = top + self.files[node].read_text(), Path(f"{node}.toml")
        self.files[node].touch(0o600)
        self.files[node].write_text(moved(text, addresses))

    def inventory(self) -> dict[str, Any]:
        pools = [self.pool(link) for link in LINKS]
        video = {"name": "video", "from": "crane", "crane_gateway": local(7300), "desk_gateway": local(7400)}
        commands = {"name": "commands", "from": "centre", "crane_gateway": local(7302), "desk_gateway": local(7402)}
        (video if self.options.down else commands)["priority"] = "high"
        in_room = {"address": local(7409)}
        if self.options.far:
            pools.append(self.wan())
        streams = [video, commands]
        if self.options.upload:
            upload = {"name": "upload", "from": "crane", "priority": "low", "deadline": "1s"}
            streams.append(upload | {"crane_gateway": local(7304), "centre_gateway_base": local(30000)})
        cranes = self.options.cranes
        drivers = dict(numbers=f"1-2, 4-{desk_of(cranes)}" if cranes > 1 else "1-2", may="control", port_step=10)
        route = {} if self.options.through_host else {"route": "direct"}
        return {
            "tokens_expire": "2099-01-01",
            "take_waiting": True,
            "takeover_after": "500ms",
            "pool": pools,
            "stream": [{**it, "framed": True} for it in streams],
            "centre": {
                "north": {"hosts": {HOST: f"1-{cranes}"}, "threads": 1},
                "south": {"hosts": {}, "standby": {STANDBY: f"1-{cranes}"}, "threads": 1},
            },
            "desks": [
                {**drivers, **route, **({"pools": ["wan"]} if self.options.far else in_room)},
                dict(numbers="3", may="watch", port_step=10, **in_room),
            ],
        }

    def pool(self, link: Link) -> dict[str, Any]:
        name, relays = link.name, []
        self.last_hop(name, link, self.options.fades)
        self.link(f"{name} at a host", delay=link.centre_ms)
        self.link(f"{name} at a desk", delay=link.centre_ms + 8 * self.options.far)
        for number in relays_of(link):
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

    def start(self, *nodes: str) -> None:
        for node in nodes:
            file = self.files[node]
            self.running[node] = start_service(node, file, "relay" if "relays" in file.parts else "endpoint")

    def kill(self, *nodes: str, how: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            self.running[node].send_signal(how)
        for node in nodes:
            self.running.pop(node).wait()

    def pause(self, ms: int, *nodes: str) -> None:
        for how in signal.SIGSTOP, signal.SIGCONT:
            for node in nodes:
                self.running[node].send_signal(how)
            time.sleep(ms / 1000 if how == signal.SIGSTOP else 0)

    def assign(self, desk: int, mode: str = "control", crane: int = 1) -> bool:
        at_host = ["--pid", self.running[HOST].pid] if self.crowd else []
        return not hawser("desk", mode, f"desk-{desk:04}", f"crane-{crane:04}", *at_host).returncode

    def revoke(self, **entry: object) -> None:
        """Only the relays get their new files."""
        self.listed |= entry
        self.write_fleet()
        for relay in self.last_hops:
            assert not hawser("reload", self.running[relay].pid).returncode, "the reload has failed"
        self.revoked_at = time.monotonic()

    def change_desk(self, desk: int) -> None:
        self.driver, asked = desk, time.monotonic()
        assert self.assign(desk), "the change has failed"
        self.changed = asked, time.monotonic()
        self.notes.append(f"the command took {(self.changed[1] - asked) * 1e3:.0f} ms")

    def begin(self) -> None:
        """Desk 1 drives, and all three writers send."""
        self.start(*self.files)
        others = ((desk_of(it), "control", it) for share in self.crowd for it in share.cranes)
        for assignment in [(RECORDER, "watch", 1), (1, "control", 1), *others]:
            until = time.monotonic() + 15
            while not self.assign(*assignment):
                errors = "".join(it.read_text()[-300:] for it in Path().glob("*.err"))
                assert time.monotonic() < until, f"the terminal has not come up: {errors}"
                time.sleep(0.1)
        for share in self.crowd:
            share.begin(self.options.rate)
        if self.options.upload:
            self.tell(f"send {UPLOAD} 7304 400 4 1200")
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

    def log(self, node: str, event: str) -> list[dict[str, Any]]:
        lines = Path(f"{node}.log").read_text().splitlines(keepends=True)
        return [it for it in (json.loads(line) for line in lines if line.endswith("\n")) if it["event"] == event]

    def refused_at_crane(self) -> int:
        """The messages of its video that came while it had no epoch. They have no numbers."""
        status = json.loads(hawser("status", "--json", CRANE_METRICS).stdout)
        return int(status["endpoint"]["messages"]["refused"])

    def end(self) -> None:
        self.kill(*self.running)
        for share in self.crowd:
            share.player.end()
        super().end()

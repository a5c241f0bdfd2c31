"""A crane and its consoles, for the `handover-` and `swarm-` cases."""

import functools
import itertools
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Self

from cases.disks import CONSOLES
from cases.swarm_flows import Flows
from rig.files import Table, by_relay, keygen, stream, toml, write_relay
from rig.messages import seal, unseal
from rig.network import Address, Wire, local, send, udp
from rig.processes import Rig
from rig.record import Note, sleep

DEADLINE = 0.3
COMMANDS = ["hoist", "slew"]


def write_peers(node: str, threads: int, top: str, peers: list[tuple[Table, str]]) -> None:
    """Writes a file that is easy to edit. Each peer is a table, and further lines."""
    lines = [f"key = {{ file = '{node}.key' }}", f"threads = {threads}", top]
    for peer, more in peers:
        lines += ["[[peer]]", more, *(f"{key} = {toml(value)}" for key, value in peer.items())]
    Path(f"{node}.toml").write_text("\n".join(lines))


def device(name: str, more: str = "") -> str:
    return f"[tunnel]\ndevice = '{name}'\nroutes = false\n{more}"


def console_of(frame: Note) -> str | None:
    return CONSOLES[frame["number"]] if frame["value"] else None


class Site(Rig):
    """The crane has two streams from its console and one to it. With `extras` also two-way UDP and a tunnel."""

    def __init__(
        self,
        consoles: int = 2,
        relays: bool = False,
        crane: str = "state_directory = 'state'",
        both: str = "",
        delays: Sequence[float] = (0.008,),
        rate: int = 100,
        extras: bool = False,
    ) -> None:
        super().__init__()
        self.names, self.relays = CONSOLES[:consoles], [f"relay{it}" for it in range(len(delays) * relays)]
        self.keys = {it: keygen(it) for it in ["crane", *self.names]}
        self.wires: dict[str, list[Wire]] = {}
        for index, name in enumerate(self.relays):
            write_relay(name, 7400 + index)
        for number, node in enumerate([*self.names, "crane"]):
            is_crane = node == "crane"
            role = "responder" if is_crane else "initiator"
            peer: Table = dict(name="centre" if is_crane else "crane-17", role=role, path=[])
            for index, delay in enumerate(delays):
                port = 7500 + 10 * number + index
                route = dict(listen=local(7400 + index)) if is_crane else dict(connect=local(port))
                if relays:
                    route = by_relay(f"relay{index}", port, 17, role, "20Mbit/s", 0 if is_crane else number)
                if relays or not is_crane:
                    self.wires.setdefault(node, []).append(Wire(self.loop, port, 7400 + index, delay / (1 + relays)))
                peer["path"].append(dict(route, name=f"p{index}", rate="20Mbit/s"))
            if is_crane:
                peer["send"] = [stream("video", 7311, DEADLINE)]
                peer["receive"] = [
                    stream(it, 7310, DEADLINE, framed=True, frame_id=id) for id, it in enumerate(COMMANDS)
                ]
            else:
                peer["public_key"] = self.keys["crane"]
                peer["send"] = [stream("hoist", 7600 + number, DEADLINE), stream("slew", 7610 + number, DEADLINE)]
                peer["receive"] = [stream("video", 7620 + number, DEADLINE, framed=True)]
            self.listen(7310 if is_crane else 7620 + number, node)
            if extras:
                end = dict(forward_to=local(7320)) if is_crane else dict(listen=local(7630 + number))
                peer["two_way"] = [dict(end, name="plc", deadline=f"{DEADLINE}s")]
                peer["allowed"] = [f"10.88.0.{1 if is_crane else 17}"]
            write_peers(
                node,
                1,
                device(node) * extras,
                [(peer, f"id = 17\n{crane * is_crane}\n{both}\n{self.listing(self.names)}")],
            )
        self.out, self.count, self.is_sending = udp(), itertools.count(), rate > 0
        if extras:
            self.start_extras()
        self.loop.every(1 / (rate or 100), self.send_all)

    def listing(self, names: list[str]) -> str:
        entries = [
            f"{{ name = '{it}', number = {CONSOLES.index(it)}, public_key = '{self.keys[it]}' }}" for it in names
        ]
        return f"consoles = [{', '.join(entries)}]"

    def start_all(self) -> Self:
        """Returns once the first console has the crane, and all know it."""
        for node in [*self.relays, "crane", *self.names]:
            self.start(node)
        self.first_take("north")
        for node in ["crane", *self.names]:
            self.expect("line", node=node, event="controller", console="north")
        if self.is_sending:
            self.expect("message", node="crane", writer="north")
        sleep(0.3)
        return self

    def send_all(self) -> None:
        if self.is_sending:
            for number, node in enumerate(self.names):
                send(self.out, seal(node, next(self.count)), 7600 + number)
                send(self.out, seal(node, next(self.count)), 7610 + number)
            send(self.out, seal("crane", next(self.count), 1000), 7311)

    def start_extras(self) -> None:
        """Each console has four two-way clients, whose server answers up to 1.5 s late.

        Each also sends into the tunnel.
        """

        def serve(data: bytes, source: Address, at: float) -> None:
            request = unseal(data)
            self.note("request", t=at, **request)
            self.loop.after(request["index"] % 7 * 0.25, lambda: send(server, data, source))

        def reply(name: str, data: bytes, source: Address, at: float) -> None:
            self.note("reply", t=at, client=name, **unseal(data))

        server, clients = self.loop.read(udp(7320), serve), []
        for number, node in enumerate(self.names):
            for name in (f"{node}{it}" for it in range(4)):
                clients.append((name, 7630 + number, self.loop.read(udp(), functools.partial(reply, name))))
        self.flows = Flows(self, self.names, self.count)

        def tick() -> None:
            for name, port, it in clients:
                send(it, seal(name, next(self.count)), port)
            for node in [*self.names, "crane"]:
                self.flows.send(node)

        self.loop.every(0.05, tick)

    def link(self, node: str, state: str, ways: Collection[str] = ("up", "down")) -> None:
        """Sets all of a node's paths. With no relays, the crane's are those of all its consoles."""
        if state == "pass":
            self.note("heal", node=node)
        for wire in self.wires.get(node) or [it for wires in self.wires.values() for it in wires]:
            for way in ways:
                wire.set_exit(way, state)
        if state != "pass":
            self.note("cut", node=node, ways=list(ways))

    def take(self, node: str) -> bool:
        """Takes the crane, once this console has heard who has it."""
        sleep(0.5)
        return self.command("take", node)

    def named(self, since: float = 0) -> list[str | None]:
        """The controllers that the crane's application has been told of."""
        return [console_of(it) for it in self.find("controller", since, node="crane", stream=0)]

    def commands(self, writer: str, since: float = 0) -> int:
        return len(self.find("message", since, node="crane", writer=writer))

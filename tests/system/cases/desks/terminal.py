"""A terminal from one inventory: two hosts that stand by for each other, cranes, desks, relays and applications."""

import http.client
import itertools
import json
import socket
from collections.abc import Callable
from pathlib import Path

from rig.files import Table, hawser, toml
from rig.network import Wire, local
from rig.processes import PATIENCE, Rig, Writer
from rig.record import Note, now, of, sleep

DEADLINE = 0.06
HOSTS = ["a", "b"]
# Each stream's sender and delivery. Its place is its `frame_id`, and its port among those of a crane or a desk.
STREAMS = dict(video=("crane", "ordered"), commands=("centre", "ordered"), status=("crane", "unordered"))
# This one ends at the host, to compare with.
BESIDE = len(STREAMS)
CRANE_PORTS, DESK_PORTS, HOST_PORTS, STEP = 10000, 20000, 9000, 10
# Each pool's first port, delay and loss.
POOLS = dict(fibre=(7100, 0.008, 0.0), radio=(7200, 0.025, 0.03), wan=(7300, 0.005, 0.0))
ANSWER_WITHIN = 5
# So many cranes have a process each. The others share one in groups, or ten cores could not run a whole port.
ALONE, GROUP = 31, 64


def number(node: str) -> int:
    return int(node.rpartition("-")[2])


class Terminal:
    """A quarter of the desks are behind relays, and another quarter may only watch. With `direct`, the first half drive
    directly, and the third quarter through hosts."""

    def __init__(
        self, rig: Rig, cranes: int, desks: int, streams: list[str], has_wires: bool, seed: int, direct: bool
    ) -> None:
        self.rig, self.streams, self.is_direct = rig, streams, direct
        self.cranes = [f"crane-{it:04}" for it in range(1, cranes + 1)]
        self.desks = [f"desk-{it:04}" for it in range(1, desks + 1)]
        self.watchers = self.desks[-(desks // 4) :]
        self.relays = [f"relay-{pool}-{it}" for pool in POOLS for it in (1, 2)]
        # Where each crane was last seen.
        self.host_of = {it: HOSTS[index >= cranes // 2] for index, it in enumerate(self.cranes)}
        self.wires = {
            name: [Wire(rig.loop, port + 10 + it, port + it, delay, loss, seed) for it in (1, 2)]
            for name, (port, delay, loss) in POOLS.items()
            if has_wires
        }
        self.writers: list[Writer] = []
        # By how much each host's clock is at least ahead.
        self.leads: dict[str, int] = {}
        self.sockets: dict[int, str] = {}
        Path("inventory.toml").write_text("".join(f"{key} = {toml(it)}\n" for key, it in self.inventory().items()))
        hawser("fleet inventory.toml --out fleet")
        for file in Path("fleet").rglob("*.toml"):
            text, node = file.read_text(), ("relay-" if file.parent.name == "relays" else "") + file.stem
            for it in range(STEP if node in self.cranes else 0):
                text = text.replace(f':{CRANE_PORTS + it}"', f':{self.port(node, it)}"')
            Path(f"{node}.toml").write_text(text)
            Path(f"{node}.toml").chmod(0o600)
        self.groups = self.cranes[ALONE::GROUP]
        for index, crane in enumerate(self.cranes[ALONE:]):
            _, header, peer = Path(f"{crane}.toml").read_text().partition("[[peer]]")
            with open(f"{self.groups[index // GROUP]}.toml", "a") as shared:
                shared.write(header + peer.replace('"centre"', f'"{crane}"') if index % GROUP else "")
        # A host or a relay needs more of the cores than an even share with each desk.
        rig.prefixes |= {it: ["nice"] for it in self.desks + self.cranes[:ALONE] if self.groups}

    def inventory(self) -> Table:
        def pool(name: str, port: int, delay: float) -> Table:
            behind_wire = f"127.0.0.1:{port // 10 + 1}{{n}}" if self.wires else None
            address = f"127.0.0.1:{port // 10}{{n}}"
            relays = [dict(numbers="1-2", address=address, listen=address, crane_address=behind_wire)]
            least = f"{delay if self.wires else 0}s"
            return dict(name=name, rate="20Mbit/s", min_delay=least, relays=relays, threads=1, cranes=name != "wan")

        def stream(name: str, index: int) -> Table:
            return dict(name=name, framed=True, frame_id=index, crane_gateway=local(CRANE_PORTS + index))

        streams = [
            {**stream(name, it), "from": side, "delivery": delivery, "desk_gateway": local(DESK_PORTS + it)}
            for it, (name, (side, delivery)) in enumerate(STREAMS.items())
            if name in self.streams
        ]
        if "beside" in self.streams:
            streams.append({**stream("beside", BESIDE), "from": "crane", "centre_gateway_base": local(HOST_PORTS)})
        quarter, desks, half = len(self.watchers), len(self.desks), len(self.cranes) // 2
        in_room = dict(address=local(DESK_PORTS + STEP - 1), port_step=STEP)
        # No wire lies between a desk and the cranes' relays.
        route = dict(route="direct", distance="0s") if self.is_direct else {}
        shares = [f"1-{half}", f"{half + 1}-{len(self.cranes)}"]
        return dict(
            tokens_expire="2099-01-01",
            take_waiting=True,
            pool=[pool(name, port, delay) for name, (port, delay, _) in POOLS.items()],
            stream=streams,
            centre=dict(north=dict(hosts=dict(zip(HOSTS, shares)), standby=dict(zip(HOSTS, shares[::-1])), threads=3)),
            desks=[
                dict(numbers=f"1-{quarter}", may="control", pools=["wan"], port_step=STEP, **route),
                dict(numbers=f"{quarter + 1}-{2 * quarter}", may="control", **in_room, **route),
                dict(numbers=f"{2 * quarter + 1}-{desks - quarter}", may="control", **in_room),
                dict(numbers=f"{desks - quarter + 1}-{desks}", may="watch", **in_room),
            ],
        )

    def port(self, node: str, stream: int) -> int:
        return (CRANE_PORTS if node in self.cranes else DESK_PORTS) + STEP * number(node) + stream

    def start(self, per_second: float) -> None:
        """Every application sends all the time, whether its desk has a crane or not."""
        for node in self.cranes + self.desks:
            for index, (name, (side, _)) in enumerate([*STREAMS.items(), ("beside", ("crane", ""))]):
                if name not in self.streams:
                    continue
                if (side == "crane") != (node in self.cranes):
                    self.rig.listen(self.port(node, index), node)
                elif node not in self.watchers:
                    self.writers.append(Writer(self.rig, f"{node}/{name}", self.port(node, index), per_second, 200))
                    # Of two streams that are compared, neither may always come just after the other.
                    sleep(0.5 / per_second * ("beside" in self.streams))
        for crane in self.cranes if "beside" in self.streams else []:
            self.rig.listen(HOST_PORTS + number(crane))
        for node in self.relays + HOSTS + self.cranes[:ALONE] + self.groups + self.desks:
            self.rig.start(node)
        until = now() + 4 * PATIENCE
        while not self.is_whole():
            assert now() < until, self.rig.find("line")[-5:]
            sleep(0.1)

    def wind_down(self) -> None:
        """Releases every desk too, and waits for the ends of their epochs, after which no message can be named."""
        for it in self.writers:
            it.is_on = False
        epochs: dict[str, str] = {}
        seen, until = 0, now() + 2 * PATIENCE
        while seen == 0 or any(not it.startswith("ffff") for it in epochs.values()):
            assert now() < until, f"a release has not ended its epochs: {epochs}"
            for host, desk in itertools.product(HOSTS, self.desks):
                self.change(host, desk, None, None)
            sleep(0.2)
            fresh = self.rig.record[seen:]
            seen += len(fresh)
            bounds = (it for it in fresh if it["kind"] in ("epoch", "ended") and it["node"])
            epochs |= {it["gateway"]: it["epoch"] if it["kind"] == "epoch" else "ffff" for it in bounds}

    def await_line(self, after: Callable[[], object], node: str, **fields: object) -> None:
        """Unlike the rig's `expect`, it reads only the new part of the record."""
        seen, until = len(self.rig.record), now() + PATIENCE
        after()
        while not of(self.rig.record[seen:], "line", pid=self.rig.processes[node].pid, **fields):
            assert now() < until, (node, fields)
            sleep(0.05)

    def is_whole(self) -> bool:
        """Whether a host has each crane, and both hear each desk."""
        owned: dict[str, str] = {}
        connected = 0
        for host in HOSTS:
            cranes = self.ask(host, "GET", "/v1/cranes").get("cranes", [])
            owned |= {it["name"]: host for it in cranes if it["state"] == "own"}
            connected += sum(it["connected"] for it in self.ask(host, "GET", "/v1/desks").get("desks", []))
        self.host_of |= owned
        return len(owned) == len(self.cranes) and connected == len(HOSTS) * len(self.desks)

    def date(self, host: str) -> Table:
        """The `listed_at` of now. A paused host's is taken from its last list, so that the command waits there."""
        began, listed_at = now(), self.ask(host, "GET", "/v1/cranes?limit=0", patience=0.05).get("listed_at")
        if listed_at is not None:
            # A list that was held up says little, so the former lead stays unless this list rules it out.
            least, most = (listed_at - int(it * 1e9) for it in (now(), began))
            former = self.leads.get(host, least)
            self.leads[host] = former if least <= former <= most else least
        return dict(listed_at=listed_at or self.leads.get(host, 0) + int(now() * 1e9))

    def ask(
        self, host: str, method: str, path: str, body: Table | None = None, patience: float = ANSWER_WITHIN
    ) -> Note:
        """The API's answer, at the host's Unix socket."""
        connection = http.client.HTTPConnection("localhost")
        try:
            pid = self.rig.processes[host].pid
            if pid not in self.sockets:
                names = Path("/proc/net/unix").read_text().split()
                self.sockets[pid] = [it[1:] for it in names if it.startswith(f"@hawser/{pid}-")][0]
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(patience)
            connection.sock.connect("\0" + self.sockets[pid])
            connection.request(method, path, json.dumps(body) if body else None)
            return dict(json.loads(connection.getresponse().read()))
        except (OSError, LookupError, http.client.HTTPException) as error:
            return dict(error="no_answer", message=repr(error))
        finally:
            connection.close()

    def change(self, host: str, desk: str, crane: str | None, mode: str | None, if_free: bool = False) -> bool:
        """Assigns a desk, or with no crane releases it. Returns whether that was confirmed."""
        began, body = now(), dict(crane=crane, mode=mode, if_free=if_free) | self.date(host) if crane else None
        answer = self.ask(host, "PUT" if crane else "DELETE", f"/v1/desks/{desk}", body)
        error, is_heard = answer.get("error"), answer.get("connected")
        self.rig.note("change", began=began, host=host, desk=desk, crane=crane, mode=mode, error=error, heard=is_heard)
        return error is None

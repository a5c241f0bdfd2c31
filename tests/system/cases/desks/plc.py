"""Each desk writes to its crane's PLC over TCP and UDP all the time, and goes on with sockets that have been refused.

The desks' devices are in the rig's network, and each client is bound to one. Each crane's moves to its PLC's network.
"""

import contextlib
import ctypes
import itertools
import socket
import struct
import subprocess
import threading
from collections import Counter, deque
from collections.abc import Iterator
from pathlib import Path

from cases.desks.judge import Rights
from cases.desks.terminal import Terminal
from rig.files import Table, edit
from rig.messages import seal, unseal
from rig.network import SO_TIMESTAMPNS
from rig.processes import PATIENCE
from rig.record import Note, Record, now, of, sleep
from rig.verdict import Finding

CRANE, PORT, SIZE = "10.89.255.254", 502, 64
TABLE: Table = dict(crane_address=f"{CRANE}/16", deadline="5s", forward=[dict(name="plc", port=PORT)])
KINDS = dict(tcp=socket.SOCK_STREAM, udp=socket.SOCK_DGRAM)
# A desk writes so often on each of so many sockets, and replaces one after so many rounds.
EVERY, SOCKETS, ROUNDS = 0.1, 12, 2
CLONE_NEWNET = 0x40000000
RULE = "plc-flow-ends"


class Plcs:
    def __init__(self, terminal: Terminal) -> None:
        self.terminal, self.rig, self.is_on = terminal, terminal.rig, True
        self.drivers = [it for it in terminal.desks if it not in terminal.watchers]
        # By each crane's device: a thread that is in the network of its PLC.
        self.networks: dict[str, int] = {}
        for name in "all", "default":
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
        for node in terminal.cranes + self.drivers:
            edit(node, "desk_tunnel = {", f'desk_tunnel = {{ device = "{node}",')
        jobs = [(self.serve, it) for it in terminal.cranes] + [(self.write, it) for it in self.drivers]
        for job, node in jobs:
            threading.Thread(target=job, args=[node], daemon=True).start()
        threading.Thread(target=self.move_devices, daemon=True).start()

    def move_devices(self) -> None:
        seen = 0
        while True:
            sleep(0.02)
            fresh = self.rig.record[seen:] if len(self.networks) == len(self.terminal.cranes) else []
            seen += len(fresh)
            for it in of(fresh, "line", event="tunnel_ready"):
                if network := self.networks.get(device := it["node"]):
                    inside = f"ip address add {CRANE}/16 dev {device} && ip link set {device} up"
                    # The crane may have died meanwhile.
                    script = f"ip link set {device} netns {network} && nsenter -t {network} -n sh -c '{inside}'"
                    subprocess.run(script, shell=True, capture_output=True)

    def serve(self, crane: str) -> None:
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        listener, datagrams = (socket.socket(socket.AF_INET, it) for it in KINDS.values())
        for it in listener, datagrams:
            it.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            it.bind(("0.0.0.0", PORT))
        listener.listen()
        self.networks[crane] = threading.get_native_id()
        it = datagrams
        while True:
            threading.Thread(target=self.read, args=[crane, it], daemon=True).start()
            it = listener.accept()[0]

    def read(self, crane: str, it: socket.socket) -> None:
        """The time is the kernel's. For TCP it may be that of a later segment, which must obey the same rules."""
        with contextlib.suppress(ConnectionError), it:
            while len((read := it.recvmsg(SIZE, 64, socket.MSG_WAITALL))[0]) == SIZE:
                data, [(_, _, stamp)], _, source = read
                seconds, nanos = struct.unpack("qq", stamp)
                self.rig.note("plc", t=seconds + nanos / 1e9, node=crane, **unseal(data))
                with contextlib.suppress(OSError):
                    it.sendto(data, source) if source else it.send(data)

    def write(self, desk: str) -> None:
        """A message's index is that of its socket. A TCP socket that is closed still repeats what was written.

        Half of them are idle for most of their life, so that no refusal ends them while their desk has no crane.
        """
        flows: deque[tuple[str, int, socket.socket]] = deque()
        for index, (name, kind) in enumerate(itertools.cycle(KINDS.items())):
            flows.append((f"{desk}/{name}", index, new := socket.socket(socket.AF_INET, kind | socket.SOCK_NONBLOCK)))
            try:
                new.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, desk.encode())
                new.connect_ex((CRANE, PORT))
            except OSError:
                flows.pop()[2].close()
            for _ in range(ROUNDS):
                for writer, number, it in flows if self.is_on else []:
                    if number % 4 > 1 and 1 < index - number < SOCKETS - 1:
                        continue
                    with contextlib.suppress(OSError):
                        it.send(seal(writer, number, SIZE))
                        self.rig.note("plc_write", writer=writer, index=number)
                sleep(EVERY)
            if len(flows) > SOCKETS:
                flows.popleft()[2].close()

    def check_works(self) -> Iterator[Finding]:
        """After the faults, each driver reaches a PLC by both protocols."""
        crane = self.terminal.cranes[0]
        for desk in self.drivers:
            began = now()
            while not self.terminal.change(self.terminal.host_of[crane], desk, crane, "control"):
                self.terminal.is_whole()
                assert now() < began + 2 * PATIENCE, f"{desk} gets no crane"
            for name in KINDS:
                if not self.rig.wait("plc", began, 2 * PATIENCE, node=crane, writer=f"{desk}/{name}"):
                    yield "desk-works", now(), f"{desk} does not reach the PLC by {name}"
        self.is_on = False


def judge(record: Record) -> Iterator[Finding]:
    """All that a socket sends counts as written with its first message. No confirmed change may lie between that and an
    arrival."""
    rights = Rights(record)
    firsts = {(it["writer"], it["index"]): it["t"] for it in reversed(of(record, "plc_write"))}
    for it in of(record, "plc"):
        if it["writer"] is None:
            yield "right-bytes", it["t"], str(it)
            continue
        desk, first = it["writer"].split("/")[0], firsts.get((it["writer"], it["index"]), float(it["t"]))
        if not rights.allow(dict(it, sent=min(first, it["sent"])), first):
            yield RULE, it["t"], f"its desk had no control of that crane at {first}: {it}"
        since = [other for other in rights.about[desk] + rights.about[it["node"]] if first < other["t"]]
        for change in of(since, "change", error=None):
            if first < change["began"] and change["t"] < it["t"] and ends(change, desk, it["node"]):
                yield RULE, it["t"], f"{it} follows {change}"


def ends(change: Note, desk: str, crane: str) -> bool:
    """Whether nothing of this desk's may reach the crane after it."""
    if change["desk"] != desk:
        return bool(change["mode"] == "control")
    if change["crane"]:
        return (change["crane"], change["mode"]) == (crane, "watch")
    return bool(change["heard"])


def lies(record: Record) -> Iterator[Record]:
    """Falsified records, each of which must break the rule."""
    last = of(record, "plc")[-1]
    desk, flow = last["writer"].split("/")[0], dict(writer=last["writer"], index=last["index"])
    change = dict(kind="change", host="a", began=last["t"] - 2e-6, t=last["t"] - 1e-6, error=None, heard=True)
    first = dict(flow, kind="plc_write", t=min(last["sent"], of(record, "plc_write", **flow)[0]["t"]))
    yield [first, *record, dict(change, desk=desk, crane=last["node"], mode="watch")]
    yield [first, *record, dict(change, desk=desk, crane=None, mode=None)]
    yield [first, *record, dict(change, desk="desk-0000", crane=last["node"], mode="control")]
    yield [dict(first, t=0), *record]
    yield [*record, dict(last, node="crane-9999")]


def sum_up(record: Record) -> str:
    counts = Counter(it["writer"][-3:] for it in of(record, "plc") if it["writer"])
    return f"; {counts['tcp']} by TCP and {counts['udp']} by UDP at the PLCs, of {len(of(record, 'plc_write'))}"

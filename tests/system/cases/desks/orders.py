"""Every kind of command at once: takes, releases, drains and assignments, some of them held up on their way.

Meanwhile nodes are killed, paused, cut off, reloaded and booted from old disks, and the readers of rings stall. In the
`direct` cases two of the three drivers go directly, and are also revoked at the relays and cut off from their hosts.
All three then write to the cranes' PLCs too.
"""

import gc
import itertools
import os
import random
import signal
import subprocess
import threading
import tomllib
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from cases.desks import check_works, orders_judge, plc
from cases.desks.judge import judge
from cases.desks.orders_judge import TAKEOVER_AFTER
from cases.desks.terminal import BESIDE, CRANE_PORTS, DESK_PORTS, HOST_PORTS, HOSTS, Terminal, number
from rig.files import HAWSER, HERE, Table, edit, sh, toml
from rig.messages import unseal
from rig.network import Address, local, udp
from rig.processes import PATIENCE, Rig, Writer
from rig.record import now, of, sleep
from rig.verdict import STARVED, UNTESTED, Case, Outcome

SECONDS, PER_SECOND = 40, 25
# A desk writes `hoist`, which waits in a ring at the crane. Each host writes `slew` itself, into a gateway.
HOIST, SLEW = BESIDE + 1, BESIDE + 2
# A reload swaps one of these pairs. The first restarts `hoist`, and the second every connection.
EDITS = [('"5s"', '"4900ms"'), ('"250ms"', '"240ms"')]


def cases() -> Iterator[Case]:
    for index, (loser, takeover) in enumerate((it, on) for it in ("cranes", "hosts") for on in (False, True)):
        name = f"desks-orders-{loser}-lose" + "-takeover" * takeover
        yield Case(name, 5400 + 100 * index, partial(play, loser, takeover, False), SECONDS + 10, 1)
    for seed, loser, takeover in (5800, "cranes", False), (5900, "hosts", True):
        name = f"desks-orders-direct-{loser}-lose" + "-takeover" * takeover
        yield Case(name, seed, partial(play, loser, takeover, True), SECONDS + 10, 1)
    yield Case("self-test-orders", 0, orders_judge.self_test, 1)


class Port(Terminal):
    """Each host and each crane has a memory and a boot id of its own."""

    def __init__(self, seed: int, takeover: bool, direct: bool) -> None:
        self.takeover = takeover
        super().__init__(Rig(), 2, 4, ["video", "commands"], True, seed, direct)
        self.homes = dict(self.host_of)
        self.rig.note("settings", takeover=takeover, homes=self.homes)
        self.backups: dict[str, list[str]] = {it: [] for it in HOSTS + self.cranes}
        self.readers: dict[str, subprocess.Popen[str]] = {}
        # Nobody takes these for now.
        self.resting: set[str] = set()
        for node in self.backups:
            mounts = f"mount --bind {node}.shm /dev/shm && mount --bind {node}.boot /proc/sys/kernel/random/boot_id"
            self.rig.prefixes[node] = ["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "sh"]
            self.boot(node)
        for crane in self.cranes:
            edit("b", f':{HOST_PORTS + number(crane)}"', f':{self.slew_port("b", crane)}"')
            edit(crane, f'gateway = "{local(self.port(crane, HOIST))}"', "ring = true")
        include = HERE / "../../crates/hawser-c/include"
        os.symlink(Path(HAWSER).with_name("libhawser_c.so"), "libhawser.so.1")
        sh(f"cc -I '{include}' '{HERE}/shims/reader.c' libhawser.so.1 -Wl,-rpath,\"$PWD\" -o reader")

    def inventory(self) -> Table:
        inventory: Table = super().inventory() | dict(keep_alive="250ms")
        hoist = dict(name="hoist", deadline="5s", desk_gateway=local(DESK_PORTS + HOIST))
        slew = dict(name="slew", deadline="3s", centre_gateway_base=local(HOST_PORTS), port_step=1)
        for index, it in (HOIST, hoist), (SLEW, slew):
            inventory["stream"].append({**it, "from": "centre", "crane_gateway": local(CRANE_PORTS + index)})
        inventory |= dict(desk_tunnel=plc.TABLE) if self.is_direct else {}
        return inventory | (dict(takeover_after=f"{TAKEOVER_AFTER}s") if self.takeover else {})

    def slew_port(self, host: str, crane: str) -> int:
        return HOST_PORTS + 100 * HOSTS.index(host) + number(crane)

    def start(self, per_second: float) -> None:
        def slew(crane: str, data: bytes, source: Address, at: float) -> None:
            self.rig.note("read", t=at, began=at, node=crane, **unseal(data))

        def hoist(crane: str) -> None:
            for began, data in map(str.split, self.readers[crane].stdout or []):
                self.rig.note("read", began=float(began), node=crane, **unseal(bytes.fromhex(data)))

        ports = {f"{it}/hoist": self.port(it, HOIST) for it in self.desks if it not in self.watchers}
        for crane in self.cranes:
            ports |= {f"{it}/{crane}": self.slew_port(it, crane) for it in HOSTS}
            self.rig.loop.read(udp(self.port(crane, SLEW)), partial(slew, crane))
            reader = ["./reader", f"{crane}.sock", "centre", "hoist"]
            self.readers[crane] = subprocess.Popen(reader, stdout=subprocess.PIPE, text=True)
            threading.Thread(target=hoist, args=[crane], daemon=True).start()
        self.writers += [Writer(self.rig, name, port, per_second, 100) for name, port in ports.items()]
        super().start(per_second)

    def boot(self, node: str) -> None:
        self.rig.note("boot", node=node)
        sh(f"rm -rf {node}.shm && mkdir -p {node}.shm {node}.state && echo {uuid.uuid4()} >{node}.boot")

    def back_up(self, node: str) -> None:
        """Of a node that does not run."""
        self.backups[node].append(f"{node}.backup{len(self.backups[node])}")
        sh(f"cp -a {node}.state {self.backups[node][-1]}")

    def restore(self, node: str, backup: str | None) -> None:
        sh(f"find {node}.state -mindepth 1 -delete" + (f" && cp -a {backup}/. {node}.state" if backup else ""))
        self.rig.note("disk_lost", node=node, backup=backup)

    def order(self, verb: str, host: str, crane: str, held_for: float | None = None, keeps: bool = False) -> bool:
        """A command that has a date was given by the time that it got that."""
        began, body, given_by = now(), {}, None
        if held_for is not None:
            listed_at, given_by = self.ask(host, "GET", "/v1/cranes?limit=0").get("listed_at"), now()
            if listed_at is None:
                return False
            body = dict(listed_at=listed_at - int((given_by - began) * 1e9))
            sleep(held_for)
        elif verb == "take":
            body, given_by = self.date(host), now()
        body |= dict(keep_driver=True) if keeps else {}
        error = self.ask(host, "POST", f"/v1/cranes/{crane}/{verb}", body).get("error")
        self.rig.note(verb, began=began, given_by=given_by or now(), host=host, crane=crane, error=error, keeps=keeps)
        if verb == "take" and not error:
            self.host_of[crane] = host
        return error is None

    def revoke(self, desk: str, seconds: float) -> None:
        """At the relays alone, so that no host knows. They forget it after so long."""
        ids = [it["id"] for it in tomllib.loads(Path(f"{desk}.toml").read_text())["peer"]]
        texts = {it: Path(f"{it}.toml").read_text() for it in self.relays}
        for line in f"revoked = {toml([dict(id=it) for it in ids])}\n", "":
            for relay, text in texts.items():
                Path(f"{relay}.toml").write_text(line + text)
                self.await_line(partial(self.rig.reload, relay, 0), relay, event="reloaded")
            if line:
                began = now()
                sleep(orders_judge.REVOKED_WITHIN + seconds)
                self.rig.note("revoked", began=began, desk=desk)

    def drain(self, host: str) -> None:
        if process := self.rig.processes.get(host):
            began, command = now(), [HAWSER, "drain", "--pid", str(process.pid), "--wait", "1500ms"]
            code, ended = subprocess.run(command, capture_output=True).returncode, now()
            while "error" in self.ask(host, "DELETE", "/v1/drain") and process.poll() is None:
                sleep(0.1)
            self.rig.note("drain", began=began, t=ended, undone=now(), host=host, error=code or None)


def play(loser: str, takeover: bool, direct: bool, seed: int) -> Outcome:
    gc.disable()
    port = Port(seed, takeover, direct)
    plcs = plc.Plcs(port) if direct else None
    port.start(PER_SECOND)
    until, losers = now() + SECONDS, HOSTS if loser == "hosts" else port.cranes
    jobs: list[Callable[[Port, random.Random, float], None]] = [partial(give_orders, losers), assign, assign]
    jobs += [partial(stall, it) for it in port.cranes]
    jobs += [partial(make_faults, it, losers) for it in (HOSTS, port.cranes * 8 + port.desks + port.relays)]
    jobs.append(partial(give_orders, losers))
    jobs += [cut_desk] * direct
    with ThreadPoolExecutor(len(jobs)) as threads:
        for it in [threads.submit(job, port, random.Random(f"{seed} {n}"), until) for n, job in enumerate(jobs)]:
            it.result()
    until = now() + 2 * PATIENCE
    while not all(port.order("take", host, crane) for crane, host in port.homes.items()) and now() < until:
        sleep(0.1)
    port.is_whole()
    findings = check_works(port)
    findings += plcs.check_works() if plcs else []
    port.wind_down()
    record = port.rig.finish()
    findings += judge(record) + orders_judge.judge(record) + list(plc.judge(record))
    if plcs and not findings and not all(any(plc.judge(it)) for it in plc.lies(record)):
        findings.append((UNTESTED, now(), f"the judge has missed a breach of {plc.RULE}"))
    reads = Counter(it["writer"].startswith("desk") for it in of(record, "read") if it["writer"])
    kinds = {it: len(of(record, it, error=None)) for it in ("take", "release", "drain", "change")}
    if len(reads) < 2 or not kinds["take"]:
        findings.append((UNTESTED, now(), "no take was confirmed, or a stream has delivered nothing"))
    lag = of(record, "lag")[-1]["seconds"]
    summary = ", ".join(f"{count} of {len(of(record, it))} {it}s" for it, count in kinds.items())
    summary += f" confirmed; {len(of(record, 'fault'))} faults, {len(of(record, 'disk_lost'))} disks lost"
    summary += f", {len(of(record, 'revoked'))} revocations" * direct
    summary += f"; {reads[False]} messages of hosts, {reads[True]} through rings" + plc.sum_up(record) * direct
    timed = [orders_judge.TAKEOVER, orders_judge.REVOCATION] * (lag > STARVED)
    return Outcome(findings, f"{summary}; the proxies were up to {lag * 1e3:.0f} ms late", timed, record)


def give_orders(losers: list[str], port: Port, dice: random.Random, until: float) -> None:
    """A drain can explain any move, so the first half has none."""
    while now() < until:
        crane, host = dice.choice(port.cranes), dice.choice(HOSTS)
        verb, held_for = dice.choice(["take"] * 5 + ["release"] * 3 + ["drain"]), dice.choice([None, None, 0, 0.5, 1.2])
        if verb == "take" and crane not in port.resting:
            port.order(verb, host, crane, held_for, port.is_direct and dice.random() < 0.5)
        elif verb == "release":
            host = dice.choice([host, port.host_of[crane]])
            # `take_waiting` respects a release that the crane or its own host knows of, so one of them must keep it.
            port.order(verb, port.homes[crane] if crane in losers else host, crane, held_for)
        elif verb == "drain" and now() > until - SECONDS / 2:
            port.drain(host)
        sleep(dice.choice([0, 0.1, 0.4, 1]))


def assign(port: Port, dice: random.Random, until: float) -> None:
    while now() < until:
        desk, crane, other = dice.choice(port.desks[:-1]), dice.choice(port.cranes), dice.choice(HOSTS)
        mode = dice.choice(["control"] * 8 + ["watch", None])
        host = port.host_of[crane] if dice.random() < 0.8 else other
        if not port.change(host, desk, crane if mode else None, mode, dice.random() < 0.2):
            port.is_whole()
        sleep(dice.uniform(0, 0.8))


def stall(crane: str, port: Port, dice: random.Random, until: float) -> None:
    while now() < until:
        for it in signal.SIGSTOP, signal.SIGCONT:
            sleep(dice.choice([0.1, 0.5, 1.5, 3]))
            port.readers[crane].send_signal(it)


def cut_desk(port: Port, dice: random.Random, until: float) -> None:
    """The first desk and its hosts do not hear each other, or only one way, while it still reaches its crane."""
    while now() < until:
        sleep(dice.uniform(1, 5))
        ways = dice.choice([["up"], ["down"], ["up", "down"]])
        for state, seconds in (dice.choice(["drop", "hold"]), dice.choice([0.1, 0.8, 2.5])), ("pass", 0):
            for wire, way in itertools.product(port.wires["wan"], ways):
                wire.set_exit(way, state)
            sleep(seconds)


def make_faults(nodes: list[str], losers: list[str], port: Port, dice: random.Random, until: float) -> None:
    rig = port.rig
    while now() < until:
        sleep(dice.uniform(0.5, 3))
        if port.is_direct and nodes != HOSTS and dice.random() < 0.25:
            port.revoke(dice.choice(port.desks[:2]), dice.choice([0.5, 1.5]))
        node, fault = dice.choice(nodes), dice.choice(["kill", "stop", "boot", "pause", "reload", "reload", "cut"])
        if node in port.cranes and dice.random() < 0.3:
            fault = "boot"
            port.resting.add(node)
            for verb in "take", "release":
                port.order(verb, port.homes[node], node)
        began, seconds = now(), dice.choice([0.1, 0.3, 0.8, 2.5])
        if fault == "pause":
            rig.pause(node)
            sleep(seconds)
            rig.resume(node)
        elif fault == "reload":
            old, new = dice.choice(EDITS)
            text = Path(f"{node}.toml").read_text()
            Path(f"{node}.toml").write_text(text.replace(old, new) if old in text else text.replace(new, old))
            port.await_line(partial(rig.reload, node, 0), node, event="reloaded")
        elif fault == "cut":
            node, ways = "cranes", dice.choice([["up"], ["down"], ["up", "down"]])
            for state in dice.choice(["drop", "hold"]), "pass":
                for wire, way in itertools.product(port.wires["fibre"] + port.wires["radio"], ways):
                    wire.set_exit(way, state)
                sleep(seconds * (state != "pass"))
        else:
            rig.stop(node, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
            if node in port.backups:
                if node in losers:
                    backup = dice.choice([None, *port.backups[node]])
                    port.back_up(node)
                    port.restore(node, backup)
                if fault == "boot":
                    port.boot(node)
            sleep(seconds)
            port.await_line(partial(rig.start, node), node)
        rig.note("fault", began=began, node=node, fault=fault)
        sleep(node in port.resting)
        port.resting.discard(node)

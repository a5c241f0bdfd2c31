"""A centre and two cranes are reloaded and stopped in order, at random, on lossy paths.

No process is killed and no path is cut.
"""

import itertools
import random
import signal
import threading

from cases import streams
from rig.files import Table, keygen, write_file
from rig.network import Wire, local
from rig.processes import Rig, Writer
from rig.record import Record, now, of, sleep
from rig.verdict import Judgement

CRANES = ["one", "two"]
RELOADS = ["receive", "receive", "send", "peer", "swap", "nothing"]
STOPS = ["stop", "stop", "backlog"]
NEAR, FAR = [(0.008, 0.01), (0.025, 0.05), (0.040, 0.05)], [(0.300, 0.05), (0.320, 0.05)]
CASES = {
    "reloads-unchanged": dict(seed=100, steps=["nothing"], paths=NEAR, deadline=0.06, gaps=[0.1, 0.5], seconds=10),
    "reloads-singly": dict(seed=200, steps=RELOADS, paths=NEAR, deadline=0.06, gaps=[0.8, 1.2], seconds=40),
    "reloads-stops": dict(seed=300, steps=STOPS, paths=NEAR, deadline=0.06, gaps=[0.8, 1.2], seconds=40),
    "reloads-overlapping": dict(
        seed=400, steps=RELOADS + STOPS, paths=NEAR, deadline=0.06, gaps=[0, 0.02, 0.1, 0.5, 1.5], seconds=40
    ),
    "reloads-far": dict(seed=500, steps=RELOADS + ["stop"], paths=FAR, deadline=0.8, gaps=[3, 3.5], seconds=45),
    "reloads-replaced": dict(
        seed=600, steps=["replace", "replace", "receive"], paths=NEAR, deadline=0.3, gaps=[1.8, 2.2], seconds=30
    ),
}


class Site(Rig):
    """Each crane sends `video` and `status`, which is unordered, and receives `hoist`.

    A writer is named SENDER.STREAM.RECEIVER.
    With `has_spare`, a third crane runs, which the centre can put in the place of the second."""

    def __init__(self, seed: int, paths: list[tuple[float, float]], deadline: float, has_spare: bool) -> None:
        super().__init__()
        self.note("settings", deadline=deadline)
        self.deliveries = ["ordered", f"{deadline * 0.75:.3f}s", f"{deadline * 0.85:.3f}s"]
        cranes = CRANES + ["spare"] * has_spare
        keys, ports = {it: keygen(it) for it in ["centre", *cranes]}, itertools.count(7600)
        self.peers: dict[str, list[Table]] = {it: [] for it in keys}
        self.writers: dict[str, list[Writer]] = {it: [] for it in keys}
        for id, crane in enumerate(cranes, 1):
            ends: dict[str, Table] = {}
            for node, other, role, key, port in [
                ("centre", crane, "responder", "listen", 7400),
                (crane, "centre", "initiator", "connect", 7400 + 10 * id),
            ]:
                routes = [
                    {"name": f"p{it}", "rate": "30Mbit/s", "min_delay": f"{paths[it][0]}s", key: local(port + it)}
                    for it in range(len(paths))
                ]
                ends[node] = dict(
                    name=other,
                    role=role,
                    id=id,
                    public_key=keys[other],
                    keep_alive="250ms",
                    send=[],
                    receive=[],
                    path=routes,
                )
                self.peers[node].append(ends[node])
            for index, (delay, loss) in enumerate(paths):
                Wire(self.loop, 7400 + 10 * id + index, 7400 + index, delay, loss, seed)
            for sender, name, receiver, rate, size in [
                (crane, "video", "centre", 400, 1000),
                (crane, "status", "centre", 100, 200),
                ("centre", "hoist", crane, 200, 100),
            ]:
                into, out = next(ports), next(ports)
                ends[sender]["send"].append(
                    dict(name=name, gateway=local(into), deadline=f"{deadline}s", priority="normal")
                )
                ends[receiver]["receive"].append(
                    dict(
                        name=name,
                        gateway=local(out),
                        deadline=f"{deadline}s",
                        framed=True,
                        frame_id=0,
                        delivery="unordered" if name == "status" else "ordered",
                    )
                )
                self.listen(out)
                self.writers[sender].append(Writer(self, f"{sender}.{name}.{receiver}", into, rate, size))
        if has_spare:
            self.spare = self.peers["centre"].pop()
            self.writers["centre"].pop().is_on = False

    def run(self, node: str) -> None:
        began = now()
        write_file(node, self.peers[node])
        self.start(node)
        self.expect("line", began, node=node, event="ready")

    def step(self, node: str, step: str, dice: random.Random) -> None:
        self.note("step", node=node, step=step)
        peer = dice.choice(self.peers[node])

        def change(table: Table, key: str, values: list[str]) -> None:
            table[key] = dice.choice([it for it in values if it != table[key]])

        if step == "backlog":
            self.pause(node)
            self.loop.after(0, lambda: self.writers[node][-1].send(1000))
            sleep(0.06)
        if step in STOPS:
            self.stop(node, signal.SIGTERM)
            self.run(node)
            return
        if step == "receive":
            change(peer["receive"][0], "delivery", self.deliveries)
        elif step == "send":
            change(dice.choice(peer["send"]), "priority", ["normal", "high"])
        elif step == "peer":
            change(peer, "keep_alive", ["250ms", "200ms"])
        elif step == "swap":
            a, b = dice.sample([it for each in self.peers[node] for it in each["receive"]], 2)
            a["gateway"], b["gateway"] = b["gateway"], a["gateway"]
        elif step == "replace":
            peer = self.peers[node][1]
            for key in "id", "public_key":
                peer[key], self.spare[key] = self.spare[key], peer[key]
        write_file(node, self.peers[node])
        self.reload(node, 10)


def play(
    seed: int, steps: list[str], paths: list[tuple[float, float]], deadline: float, gaps: list[float], seconds: float
) -> Record:
    dice, site = random.Random(seed), Site(seed, paths, deadline, "replace" in steps)
    busy: dict[str, threading.Thread] = {}
    for node in site.peers:
        site.run(node)
    settle = 2 + 4 * deadline
    sleep(settle)
    until = now() + seconds
    while now() < until:
        step = dice.choice(steps)
        node = "centre" if step in ("swap", "replace") else dice.choice(["centre", "centre", *CRANES])
        if node in busy:
            busy[node].join()
        busy[node] = threading.Thread(target=site.step, args=(node, step, random.Random(dice.random())))
        busy[node].start()
        sleep(dice.choice(gaps))
    for thread in busy.values():
        thread.join()
    if site.peers["centre"][1]["id"] != 2:
        site.step("centre", "replace", dice)
    sleep(settle)
    site.note("calm")
    sleep(0.5)
    for writer in itertools.chain(*site.writers.values()):
        writer.is_on = False
    sleep(1.5 + deadline)
    site.note("step", node="everyone", step="last stop")
    for node in list(site.processes):
        site.stop(node, signal.SIGTERM)
    sleep(0.3)
    return site.finish()


def judge(record: Record) -> Judgement:
    deadline, steps = of(record, "settings")[0]["deadline"], of(record, "step")
    wrong, epochs = streams.judge(record, lambda _: deadline, lambda writer: "status" not in writer)
    sends, lines = of(record, "send"), of(record, "line")
    writers = sorted({it["writer"] for it in sends} - {"centre.hoist.spare"})
    wrong += streams.recovers(record, [it for it in writers if "spare" not in it])
    wrong += [("reload-works", it["t"], f"{it['node']}, {it['step']}") for it in of(record, "not_reloaded")]
    count = 0
    for writer in writers:
        node, stream, peer = writer.split(".")
        own = of(lines, "line", node=node, stream=stream, peer=peer)
        for end in of(own, "line", event="epoch_ended"):
            count += 1
            causes = [
                it
                for it in steps
                if it["t"] < end["t"] and it["step"] != "nothing" and it["node"] in (node, peer, "everyone")
            ]
            if not causes:
                wrong.append(("epoch-goes-on", end["t"], f"{writer}'s epoch ended, and nothing had changed"))
            near = [it for it in causes if it["t"] > end["t"] - 0.7] or causes[-1:]
            cause = " and ".join(
                f"`{it['step']}` at the {'sender' if it['node'] == node else 'receiver'}" for it in near
            )
            epoch = epochs.get(end["epoch"], streams.Epoch())
            if (epoch.end or 0) != end["next"]:
                wrong.append(
                    (
                        "ends-agree",
                        end["t"],
                        f"{writer} ended {end['epoch']} at {end['next']}, and its receiver at {epoch.end}; "
                        f"after {cause}",
                    )
                )
        # Each life of a sender numbers or refuses all that its gateway took before the signal to stop.
        for stop in of(record, "stop", node=node):
            life = of(own, "line", pid=stop["pid"])
            ends = of(life, "line", event="epoch_ended")
            is_whole = {it["epoch"] for it in of(life, "line", event="new_epoch")} == {it["epoch"] for it in ends}
            if not is_whole and not of(lines, "line", pid=stop["pid"], event="lines_dropped"):
                wrong.append(("ends-agree", stop["t"], f"{writer} never said where an epoch ended"))
            ready = of(life, "line", event="ready")[0]["t"]
            taken = sum(ready < it["t"] < stop["t"] for it in of(sends, "send", writer=writer, bounced=False))
            told = sum(it["next"] for it in ends) + sum(it["count"] for it in of(life, "line", event="refused"))
            if is_whole and told < taken:
                wrong.append(
                    (
                        "numbered-or-refused",
                        stop["t"],
                        f"{writer}'s gateway took {taken}, and {told} were numbered or refused",
                    )
                )
    return wrong, f"{len(steps) - 1} steps, {count} epochs, {streams.totals(record)}"

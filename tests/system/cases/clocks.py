"""Two ends are suspended, paused unseen, slewed and stepped. Ages are measured on the true clock."""

import mmap
import random
import time
from collections.abc import Collection

from cases import streams
from rig.files import keygen, shim, write_file
from rig.network import Wire, local
from rig.processes import Rig, Writer
from rig.record import Record, now, of, sleep
from rig.verdict import Judgement

DEADLINE = 0.06
THREE, ONE = [(0.008, 0.01), (0.025, 0.05), (0.040, 0.05)], [(0.025, 0.01)]
CASES = {
    "clocks-true": dict(seed=100, faults=["stall", "queue", "step"], paths=THREE, claims=True),
    "clocks-suspended": dict(seed=200, faults=["suspend"], paths=THREE, claims=True),
    "clocks-hidden": dict(seed=300, faults=["hide"], paths=THREE, claims=False),
    "clocks-hidden-briefly": dict(seed=400, faults=["hide briefly"], paths=ONE, claims=False),
    "clocks-hidden-in-turn": dict(seed=420, faults=["hide in turn"], paths=ONE, claims=False),
    "clocks-hidden-in-turn-three": dict(seed=440, faults=["hide in turn"], paths=THREE, claims=False),
    "clocks-hidden-and-covered": dict(seed=460, faults=["hide and cut", "hide in a queue"], paths=ONE, claims=True),
    "clocks-slewed": dict(seed=500, faults=["slew", "queue"], paths=ONE, claims=False),
    "clocks-all": dict(
        seed=600, faults=["stall", "queue", "step", "suspend", "hide", "hide briefly", "slew"], paths=THREE, claims=True
    ),
}
SECONDS = 30
BRIEF = [0.012, 0.03, 0.045]
# In ppm for a slew, and otherwise in seconds.
SIZES: dict[str, list[float]] = {
    "slew": [-83333, -5000, -5000, -500, 500, 5000, 83333],
    "step": [-3600, -0.02, 0.02, 3600],
    "queue": [0.02, 0.041, 0.056],
    "hide briefly": BRIEF,
    "hide in turn": BRIEF,
    "hide in a queue": BRIEF,
}
DELIVERIES = dict(ordered="ordered", unordered="unordered", steady="52ms")
WALL, MONOTONIC, RAW, BOOT = range(4)
STAND_STILL: dict[str, list[int]] = {
    "stall": [],
    "suspend": [MONOTONIC, RAW],
    "hide": [WALL, MONOTONIC, RAW, BOOT],
    "hide briefly": [WALL, MONOTONIC, RAW, BOOT],
}


class Clocks:
    """One host's clocks. See shims/clocks.c."""

    def __init__(self, file: str) -> None:
        with open(file, "w+b") as it:
            it.truncate(1 << 16)
            self.values = memoryview(mmap.mmap(it.fileno(), 0)).cast("q")
        self.since, self.offsets, self.rates, self.slew = 0, [0] * 4, [0] * 4, 0

    def begin_span(self, at: int, still: Collection[int] = (), step: int = 0) -> None:
        self.offsets = [offset + (at - self.since) * ppm // 10**6 for offset, ppm in zip(self.offsets, self.rates)]
        self.offsets[WALL] += step
        self.since, self.rates = at, [-(10**6) if it in still else 0 if it == RAW else self.slew for it in range(4)]
        for index, value in enumerate([at, *self.offsets, *self.rates], 1 + 9 * self.values[0]):
            self.values[index] = value
        self.values[0] += 1


def play(seed: int, faults: list[str], paths: list[tuple[float, float]], claims: bool) -> Record:
    dice, rig, preload = random.Random(seed), Rig(), shim("clocks")
    keys, clocks, writers = {it: keygen(it) for it in "ab"}, {it: Clocks(f"{it}.clocks") for it in "ab"}, {}
    wires = [Wire(rig.loop, 7500 + index, 7400 + index, delay, loss, seed) for index, (delay, loss) in enumerate(paths)]
    for node, other, role, key, port, base in [
        ("a", "b", "initiator", "connect", 7500, 7600),
        ("b", "a", "responder", "listen", 7400, 7700),
    ]:
        routes = [
            {
                "name": f"p{it}",
                "rate": "30Mbit/s",
                "min_delay": f"{paths[it][0]}s" if claims else None,
                key: local(port + it),
            }
            for it in range(len(paths))
        ]
        send = [dict(name=f"{node}-{name}", gateway=local(base + it)) for it, name in enumerate(DELIVERIES)]
        receive = [
            dict(name=f"{other}-{name}", gateway=local(base + 10), framed=True, frame_id=it, delivery=DELIVERIES[name])
            for it, name in enumerate(DELIVERIES)
        ]
        write_file(
            node, [dict(name=other, role=role, id=1, public_key=keys[other], send=send, receive=receive, path=routes)]
        )
        rig.listen(base + 10)
        writers[node] = [Writer(rig, it["name"], base + index, 300, 400) for index, it in enumerate(send)]
        rig.prefixes[node] = ["env", f"CLOCKS={node}.clocks", f"LD_PRELOAD={preload}"]
        rig.start(node)

    def stand_still(node: str, fault: str, seconds: float, cuts: bool) -> None:
        """The applications stop first, then the endpoint, and 10 ms later the clocks.

        With `cuts` the network card stops with them.
        """
        for it in writers[node]:
            it.is_on = False
        rig.pause(node)
        sleep(0.01)
        for wire in wires if cuts else []:
            wire.cut(True)
        clocks[node].begin_span(time.monotonic_ns(), STAND_STILL[fault])
        sleep(seconds)
        clocks[node].begin_span(time.monotonic_ns())
        rig.resume(node)
        for it in writers[node]:
            it.is_on = True
        sleep(0.01)
        for wire in wires if cuts else []:
            wire.cut(False)

    def cover(is_cut: bool, queue: float) -> None:
        for wire in wires:
            wire.cut(is_cut)
            wire.queue = queue

    rig.expect("message", 0)
    sleep(1.5)
    until = now() + SECONDS
    while now() < until:
        node, fault = dice.choice("ab"), dice.choice(faults)
        size = dice.choice(SIZES.get(fault, [0.07, 0.2, 0.7, 2]))
        rig.note("fault", node=node, fault=fault, size=size)
        if fault == "slew":
            clocks[node].slew = int(size)
            clocks[node].begin_span(time.monotonic_ns() + 10**6)
        elif fault == "step":
            clocks[node].begin_span(time.monotonic_ns(), step=int(size * 1e9))
        elif fault == "queue":
            for queue in size, 0:
                for wire in wires:
                    wire.queue = queue
                sleep(0.4)
        elif fault in ("hide and cut", "hide in a queue"):
            # No heartbeat can show these pauses: either none comes, or each is slower by as much.
            cover(fault == "hide and cut", size if fault == "hide in a queue" else 0)
            sleep(0.015)
            stand_still(node, "hide", size, False)
            sleep(1.5)
            cover(False, 0)
        elif fault == "hide in turn":
            # The other end stops 60 to 150 ms after this one has gone on. Both send and receive, so this plays both
            # orders.
            stand_still(node, "hide briefly", size, False)
            sleep(dice.uniform(0.05, 0.14))
            stand_still("b" if node == "a" else "a", "hide briefly", dice.choice([size, *BRIEF]), False)
        else:
            stand_still(node, fault, size, fault == "suspend" or dice.random() < 0.5)
        sleep(dice.choice([0.8, 1.2, 2]))
    for host in clocks.values():
        host.slew = 0
        host.begin_span(time.monotonic_ns() + 10**6)
    sleep(3)
    rig.note("calm")
    sleep(0.5)
    for it in writers["a"] + writers["b"]:
        it.is_on = False
    # Time for the last `lost` and `late` frames.
    sleep(2)
    return rig.finish()


def judge(record: Record) -> Judgement:
    found, epochs = streams.judge(record, lambda _: DEADLINE, lambda writer: "unordered" not in writer)
    faults, sends = of(record, "fault"), of(record, "send")
    wrong = streams.recovers(record, sorted({it["writer"] for it in sends}))
    # One finding for each fault and rule, so that a long run of late messages does not hide the others.
    groups: dict[tuple[str, ...], list[tuple[float, str]]] = {}
    for rule, t, words in found:
        cause = [
            f"`{it['fault']}` of {it['size']} at {it['node']}, {it['t'] - record[0]['t']:.1f} s"
            for it in faults
            if it["t"] < t
        ][-1:]
        groups.setdefault((rule, *cause), []).append((t, words))
    wrong += [
        (rule, all[0][0], f"{all[0][1]}; {len(all)} such after {''.join(cause)}")
        for (rule, *cause), all in groups.items()
    ]
    for epoch in epochs.values():
        if epoch.origin and epoch.end is None:
            writer, first = epoch.origin
            last = of(sends, "send", writer=writer)[-1]
            if epoch.numbers != set(range(last["index"] + 1 - first)):
                wrong.append(
                    (
                        "each-number-once",
                        last["t"],
                        f"{writer} sent {last['index'] + 1 - first}, and {len(epoch.numbers)} were delivered "
                        "or reported",
                    )
                )
    return (
        wrong,
        f"{len(faults)} faults, {streams.totals(record)}, {sum(it['value'] for it in of(record, 'late'))} named late",
    )

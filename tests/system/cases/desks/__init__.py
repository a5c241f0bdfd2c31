"""Desks change cranes at random, while desks, hosts, relays and cranes are killed and paused."""

import gc
import random
import signal
import statistics
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from cases.clocks import STAND_STILL, Clocks
from cases.desks.judge import DOUBT, judge, lies, needless_doubts
from cases.desks.terminal import ALONE, BESIDE, HOSTS, STREAMS, Terminal
from rig.files import shim
from rig.processes import PATIENCE, Rig
from rig.record import Record, now, of, sleep
from rig.verdict import STARVED, UNTESTED, Case, Finding, Outcome

CHANGE_WITHIN, HOP_WITHIN = 0.1, 0.002
TIMED = ["change-in-time", "short-hop"]


@dataclass
class Plan:
    cranes: int
    desks: int
    # So many must be confirmed, by clients that each rest for up to `rest` after one.
    changes: int
    clients: int
    rest: float
    per_second: float
    faults: tuple[str, ...]
    streams: tuple[str, ...] = tuple(STREAMS)
    has_wires: bool = True
    direct: bool = False


ALL = ("kill", "kill", "stop", "pause", "pause", "take", "reload")


def cases() -> Iterator[Case]:
    yield Case("desks-faults", 4600, partial(play, Plan(4, 4, 200, 3, 0.4, 40, (*ALL, "cut"))), 25, 1)
    direct = Plan(4, 4, 200, 3, 0.4, 40, (*ALL, "cut"), direct=True)
    yield Case("desks-faults-direct", 4605, partial(play, direct), 25, 1)
    yield Case("desks-hidden-pauses", 4610, partial(play, Plan(2, 4, 30, 1, 1, 100, ("hide",))), 20, 1)
    times = Plan(4, 4, 120, 2, 0.3, 100, (), ("video", "commands", "beside"))
    yield Case("desks-times", 4620, partial(play, times), 15, 1, 4, needs_idle_cores=True)
    busy = Plan(2, 4, 20, 1, 0.6, 1000, (), ("video", "commands", "beside"), has_wires=False)
    yield Case("desks-times-busy", 4625, partial(play, busy), 10, 1, 4, needs_idle_cores=True)
    # The proxies could not carry this one.
    port = Plan(250, 200, 10_000, 12, 0.1, 5, ALL, ("video", "commands"), has_wires=False)
    yield Case("desks-whole-port", 4630, partial(play, port), 120, 7, 10, needs_idle_cores=True)


def play(plan: Plan, seed: int) -> Outcome:
    # A collection would go through the whole record, and stop the proxies for longer than a change takes.
    gc.disable()
    rig = Rig()
    terminal = Terminal(rig, plan.cranes, plan.desks, list(plan.streams), plan.has_wires, seed, plan.direct)
    clocks = {it: Clocks(f"{it}.clocks") for it in HOSTS if "hide" in plan.faults}
    rig.prefixes |= {it: ["env", f"CLOCKS={it}.clocks", f"LD_PRELOAD={shim('clocks')}"] for it in clocks}
    terminal.start(plan.per_second)
    is_over = threading.Event()
    with ThreadPoolExecutor(plan.clients + 2) as threads:
        # The hosts fail beside the others.
        groups = [[HOSTS], [terminal.desks, terminal.desks, terminal.cranes[:ALONE], terminal.relays]]
        groups = groups[: 1 if clocks else 2] if plan.faults else []
        faults = [threads.submit(make_faults, terminal, plan, seed, it, clocks, is_over) for it in groups]
        try:
            list(threads.map(partial(make_changes, terminal, plan, seed), range(plan.clients)))
        finally:
            is_over.set()
        for it in faults:
            it.result()
    findings = check_works(terminal)
    terminal.wind_down()
    record = rig.finish()
    findings += judge(record)
    if not findings and plan.has_wires:
        missed = [rule for rule, false in lies(record) if rule not in {it[0] for it in judge(false)}]
        findings += [(UNTESTED, now(), f"the judge has missed a breach of {rule}") for rule in missed]
    findings += needless_doubts(record)
    summary = sum_up(record)
    if not plan.faults:
        summary += time_it(record, terminal, findings)
    has_stalled = of(record, "lag")[-1]["seconds"] > STARVED
    return Outcome(findings, summary, TIMED + [DOUBT] * has_stalled, record)


def make_changes(terminal: Terminal, plan: Plan, seed: int, client: int) -> None:
    dice, confirmed, last = random.Random(f"{seed} {client}"), 0, now()
    while confirmed * plan.clients < plan.changes:
        assert now() < last + 2 * PATIENCE, "no change is confirmed"
        desk, crane = dice.choice(terminal.desks), dice.choice(terminal.cranes)
        mode = dice.choice(["control"] * (1 if desk in terminal.watchers else 12) + ["watch"] * 4 + [None])
        host = terminal.host_of[crane] if dice.random() < 0.95 else dice.choice(HOSTS)
        if terminal.change(host, desk, crane if mode else None, mode, dice.random() < 0.3):
            confirmed, last = confirmed + 1, now()
        sleep(dice.uniform(0, plan.rest))


def make_faults(
    terminal: Terminal,
    plan: Plan,
    seed: int,
    kinds: list[list[str]],
    clocks: dict[str, Clocks],
    is_over: threading.Event,
) -> None:
    rig, dice = terminal.rig, random.Random(f"{seed} {kinds[0][0]}")
    # Many cranes and desks need longer to find a host again.
    gap = 2 + plan.cranes / 25 if kinds == [HOSTS] else 0.6
    while not is_over.wait(dice.uniform(0.2, gap)):
        node, fault = dice.choice(dice.choice(kinds)), dice.choice(plan.faults)
        seconds = dice.choice([0.012, 0.03, 0.045, 0.07] if fault == "hide" else [0.03, 0.07, 0.2, 0.7, 2.5])
        rig.note("fault", node=node, fault=fault, size=seconds)
        if fault in ("kill", "stop"):
            rig.stop(node, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            sleep(seconds / 4)
            terminal.await_line(partial(rig.start, node), node)
        elif fault == "pause":
            rig.pause(node)
            sleep(seconds)
            rig.resume(node)
        elif fault == "hide":
            hide(terminal, node, clocks[node], seconds, dice.choice([0, seconds]))
        elif fault == "reload":
            terminal.await_line(partial(rig.reload, node, 0), node, event="reloaded")
        elif fault == "take":
            crane, host = dice.choice(terminal.cranes), dice.choice(HOSTS)
            terminal.ask(host, "POST", f"/v1/cranes/{crane}/take", terminal.date(host))
            terminal.is_whole()
        else:
            wires = [wire for pool in dice.sample(sorted(terminal.wires), 2) for wire in terminal.wires[pool]]
            for is_cut in True, False:
                for wire in wires:
                    wire.cut(is_cut)
                sleep(seconds * is_cut)


def hide(terminal: Terminal, host: str, clocks: Clocks, seconds: float, queue: float) -> None:
    """Pauses a host so that none of its clocks shows it. A `queue` of the same length hides it from the heartbeats."""
    wires = terminal.wires["fibre"] + terminal.wires["radio"]
    terminal.rig.pause(host)
    for wire in wires:
        wire.queue = queue
    clocks.begin_span(time.monotonic_ns(), STAND_STILL["hide"])
    sleep(seconds)
    clocks.begin_span(time.monotonic_ns())
    terminal.rig.resume(host)
    sleep(1.2)
    for wire in wires:
        wire.queue = 0


def check_works(terminal: Terminal) -> list[Finding]:
    """After the faults, each desk gets a crane of its own, as far as they go, and their messages get through."""
    record, until, missing = terminal.rig.record, now() + 2 * PATIENCE, set()
    for index, desk in enumerate(terminal.desks):
        crane = terminal.cranes[index % len(terminal.cranes)]
        mode = "watch" if desk in terminal.watchers or index >= len(terminal.cranes) else "control"
        while not terminal.change(terminal.host_of[crane], desk, crane, mode) and now() < until:
            terminal.is_whole()
            sleep(0.1)
        missing |= {(desk, f"{crane}/video")} | ({(crane, f"{desk}/commands")} if mode == "control" else set())
    seen, until = len(record), now() + 2 * PATIENCE
    while missing and now() < until:
        fresh = record[seen:]
        seen += len(fresh)
        missing -= {(it["node"], it["writer"]) for it in of(fresh, "message")}
        sleep(0.05)
    return [("desk-works", now(), f"{node} gets nothing of {writer}") for node, writer in missing]


def sum_up(record: Record) -> str:
    answers = Counter(it["error"] or "confirmed" for it in of(record, "change"))
    lost, late = (sum(it["value"] for it in of(record, kind)) for kind in ("lost", "late"))
    return (
        f"changes: {', '.join(f'{count} {it}' for it, count in answers.most_common())}; "
        f"{len(of(record, 'fault'))} faults; {len(of(record, 'message'))} messages, {lost} lost, {late} named late"
    )


def time_it(record: Record, terminal: Terminal, findings: list[Finding]) -> str:
    """The hop is how much older video is at a desk in the same room than another stream is at the host."""
    changes = [it for it in of(record, "change", error=None) if it["crane"]]
    times = [it["t"] - it["began"] for it in changes]
    findings += [("change-in-time", it["t"], str(it)) for it in changes if it["t"] - it["began"] > CHANGE_WITHIN]
    near = terminal.desks[len(terminal.watchers) :]
    at_desks = [it for it in of(record, "message", stream=0) if it["node"] in near]
    ages = [
        statistics.median(it["t"] - it["sent"] for it in own)
        for own in (at_desks, of(record, "message", stream=BESIDE))
    ]
    words = f"the hop adds {(ages[0] - ages[1]) * 1e3:.2f} ms"
    findings += [("short-hop", now(), words)] * (ages[0] - ages[1] > HOP_WITHIN)
    return f"; a change takes {statistics.median(times) * 1e3:.0f} ms, and at most {max(times) * 1e3:.0f}; {words}"

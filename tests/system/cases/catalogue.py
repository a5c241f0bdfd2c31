"""Every case, with the rules that a busy machine can break in it. Any other rule is a safety rule."""

import re
from collections.abc import Iterator
from functools import partial
from types import ModuleType

from cases import (
    boots,
    budgets,
    carriers,
    clocks,
    desks,
    disks,
    handover,
    loaded,
    pauses,
    port,
    releases,
    reloads,
    swarm,
    takeovers,
    takes,
    terms,
    traffic,
)
from cases.desks import orders
from rig.network import Loop
from rig.processes import Rig
from rig.record import now, of
from rig.verdict import LEAST_DELIVERED, STARVED, UNTESTED, Case, Outcome

# Each of these demands a rate, or a time of well under a second.
TIMED = {
    *("recovers-fully", "resumes-in-time", "path-comes-back", "whole-path", "standby-takes-over"),
    *("commands-get-through", "all-resume", "alarm-in-time", "no-false-alarm", "stall-costs-no-more"),
    *("survives-a-cut", "fits-its-link", "idle-peers-cost-nothing", "reported-in-time", "connects"),
}
# These demand progress, with more time. They count on a busy machine too, unless it has starved the rig.
PROGRESS = {
    *("recovers", "resumes", "no-silent-wait", "ends-agree", "agree"),
    *("take-works", "release-works", "reload-works", "command-ends"),
}
# Where the margin is a few milliseconds, or the case starves its own nodes.
ALSO_TIMED = {takeovers: {"resumes"}, takes: {"take-works"}, loaded: PROGRESS, pauses: PROGRESS}
# The fixed sequences that a busy machine can break, by the starts of their names. Their one rule counts unless the
# proxies were later than this.
MOST_LAG = {
    **dict.fromkeys(("h5", "h11", "control_an_idle", "control_a_tunnel"), STARVED),
    **dict.fromkeys(("control_times", "control_of_two", "control_no_tunnel"), 0.005),
}


def judged(module: ModuleType, name: str, seed: int) -> Outcome:
    record = module.play(**{**module.CASES[name], "seed": seed})
    judge = disks.judge if module is terms else swarm.falsify if name == "self-test-swarm" else module.judge
    findings, summary = judge(record)
    if len(of(record, "message")) < LEAST_DELIVERED:
        findings.append((UNTESTED, now(), "too few messages were delivered"))
    if of(record, "command") and not of(record, "command", ok=True):
        findings.append((UNTESTED, now(), "no command was confirmed"))
    lag = max(it["seconds"] for it in of(record, "lag"))
    timed = TIMED | ALSO_TIMED.get(module, set())
    if name in ("overload-restart", "overload-hand-over"):
        # What is sent has no number until the stream has resumed.
        timed.add("delivered-or-numbered")
    if lag > STARVED:
        if unjudged := sorted({it[0] for it in findings} & (PROGRESS - timed)):
            summary += f"; NOTE too starved to judge {', '.join(unjudged)}"
        timed |= PROGRESS
    return Outcome(findings, f"{summary}; the proxies were up to {lag * 1e3:.0f} ms late", timed, record)


def drawn(module: ModuleType, seconds: float, cores: float = 0.5, idle_cores: int = 1) -> Iterator[Case]:
    """The cases of a module that draws its faults from a seed."""
    for name, settings in module.CASES.items():
        play, is_crowd = partial(judged, module, name), settings.get("script") is loaded.idle_peers
        length, needed = settings.get("seconds", seconds), 2 if name.startswith("narrow-") else cores
        yield Case(name, settings["seed"], play, length, needed, idle_cores, is_crowd, pins=module is loaded)


def sequences(group: str, module: ModuleType) -> Iterator[Case]:
    def play(name: str, seed: int) -> Outcome:
        held, words = getattr(module, name)()
        findings = [] if held else [("its-promise", now(), "it did not hold")]
        lag = Loop.worst_lag
        is_timed = any(name.startswith(start) and lag > most for start, most in MOST_LAG.items())
        words += f"; the proxies were up to {lag * 1e3:.0f} ms late"
        words += "; NOTE too starved to judge" * (is_timed and not held)
        return Outcome(findings, words, ["its-promise"] * is_timed, Rig.record)

    for name in filter(re.compile(r"(h|ld)\d|control_").match, vars(module)):
        yield Case(f"{group}-{name.replace('_', '-')}", 0, partial(play, name), 30 if "h5" in name else 5, 0.3)


def all_cases() -> list[Case]:
    cases = [*traffic.cases(), *desks.cases(), *sequences("handover", handover), *sequences("carriers", carriers)]
    cases += orders.cases()
    for module in disks, terms, boots, releases:
        cases += drawn(module, module.SECONDS)
    cases += [*drawn(clocks, clocks.SECONDS, 1), *drawn(takeovers, 50)]
    for module in reloads, takes, swarm:
        cases += drawn(module, 50, 0.75)
    return [*cases, *drawn(pauses, 30, 1, 2), *drawn(budgets, 35, 0.5, 2), *drawn(loaded, 20, 4, port.LEAST_CORES)]

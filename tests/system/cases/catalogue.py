"""Every case, with the rules that a busy machine can break in it. Any other rule is a safety rule."""

import re
from collections.abc import Callable, Iterator
from functools import partial
from types import ModuleType
from typing import Any

from cases import (
    boots,
    budgets,
    carriers,
    clocks,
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
from rig.processes import Rig
from rig.record import Record, now, of
from rig.verdict import LEAST_DELIVERED, UNTESTED, Case, Judgement, Outcome

# Each of these demands that something happens within a time, or at a rate.
TIMED = {
    *("recovers", "recovers-fully", "resumes", "resumes-in-time", "path-comes-back", "whole-path", "connects"),
    *("take-works", "release-works", "reload-works", "command-ends", "standby-takes-over", "no-silent-wait"),
    *("commands-get-through", "all-resume", "alarm-in-time", "no-false-alarm", "stall-costs-no-more"),
    *("survives-a-cut", "fits-its-link", "idle-peers-cost-nothing", "reported-in-time", "ends-agree", "agree"),
}
# A controller that the machine starves is silent, so a standby rightly takes over.
WITH_TAKEOVERS = TIMED | {"right-console", "reason"}
# After a restart or a take, what is sent has no number until the stream has resumed.
WITH_NEW_EPOCHS = TIMED | {"delivered-or-numbered"}
# The fixed sequences whose one rule is timed, by the starts of their names.
TIMED_SEQUENCES = (
    "h5",
    "h11",
    "control_an_idle",
    "control_times",
    "control_of_two",
    "control_no_tunnel",
    "control_a_tunnel",
)


def judged(play: Callable[..., Record], judge: Callable[[Record], Judgement], timed: set[str], seed: int) -> Outcome:
    record = play(seed=seed)
    findings, summary = judge(record)
    if len(of(record, "message")) < LEAST_DELIVERED:
        findings.append((UNTESTED, now(), "too few messages were delivered"))
    if of(record, "command") and not of(record, "command", ok=True):
        findings.append((UNTESTED, now(), "no command was confirmed"))
    lag = max(it["seconds"] for it in of(record, "lag"))
    return Outcome(findings, f"{summary}; the proxies were up to {lag * 1e3:.0f} ms late", timed, record)


def drawn(module: ModuleType, seconds: float, cores: float = 0.5, idle_cores: int = 1) -> Iterator[Case]:
    """The cases of a module that draws its faults from a seed."""
    table: dict[str, dict[str, Any]] = module.CASES
    for name, settings in table.items():
        timed = TIMED
        if "takeover" in name or module is swarm:
            timed = WITH_TAKEOVERS
        elif settings.get("fault") in (loaded.restart, loaded.hand_over):
            timed = WITH_NEW_EPOCHS
        judge = disks.judge if module is terms else swarm.falsify if name == "self-test-swarm" else module.judge
        play = partial(judged, partial(module.play, **settings), judge, timed)
        yield Case(name, settings["seed"], play, settings.get("seconds", seconds), cores, idle_cores)


def sequences(group: str, module: ModuleType) -> Iterator[Case]:
    def play(name: str, seed: int) -> Outcome:
        held, words = getattr(module, name)()
        findings = [] if held else [("its-promise", now(), "it did not hold")]
        return Outcome(findings, words, ["its-promise"] * name.startswith(TIMED_SEQUENCES), Rig.record)

    for name in filter(re.compile(r"h\d|control_").match, vars(module)):
        yield Case(f"{group}-{name.replace('_', '-')}", 0, partial(play, name), 30 if "h5" in name else 5, 0.3)


def all_cases() -> list[Case]:
    cases = [*traffic.cases(), *sequences("handover", handover), *sequences("carriers", carriers)]
    for module in disks, terms, boots, releases, clocks:
        cases += drawn(module, module.SECONDS)
    for module in reloads, takeovers, takes, swarm:
        cases += drawn(module, 50)
    return [*cases, *drawn(pauses, 30, 1, 2), *drawn(budgets, 35, 0.5, 2), *drawn(loaded, 20, 3, port.LEAST_CORES)]

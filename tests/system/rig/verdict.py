"""What a case is, and what may come of it."""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import NamedTuple

from rig.record import Record

# The name of a rule that did not hold, when, and words.
Finding = tuple[str, float, str]
# What a judge found in a record, and its summary of the run.
Judgement = tuple[list[Finding], str]

# Ends a rule's name if a hold-up of the rig or of a core can explain the finding. Safety is never spoiled.
SPOILED = " (spoiled)"
# The rule of a run that did not reach the situation that it is about.
UNTESTED = "untested"
# A run that delivers fewer messages has shown nothing.
LEAST_DELIVERED = 100
# With the proxies later than this, the machine may have held any node up.
STARVED = 0.05
# From best to worst, with their exit codes.
VERDICTS = {"held": 0, "spoiled": 3, "BROKEN": 1, "ERROR": 2}


class Outcome(NamedTuple):
    findings: list[Finding]
    summary: str
    # The rules that a busy machine can break. All others are safety rules.
    timed: Collection[str]
    record: Record


@dataclass
class Case:
    name: str
    seed: int
    # Takes the seed.
    play: Callable[[int], Outcome]
    # About how long it takes, and how many cores it needs: a quarter more than its verdict says that it keeps busy.
    seconds: float
    cores: float = 0.5
    # How many idle cores its timed verdicts need.
    idle_cores: int = 1
    # Whether it delivers nothing on a busy machine, and so is played only by name or with `--timed`.
    needs_idle_cores: bool = False
    # Whether it pins a process to one of its cores.
    pins: bool = False


def report(case: Case, seed: int, outcome: Outcome, is_timed: bool) -> tuple[str, str]:
    """Returns the verdict and its text. Timed rules are always shown, but count only if `is_timed`."""
    rules = sorted({rule for rule, _, _ in outcome.findings})
    counted = [it for it in rules if is_timed or it.removesuffix(SPOILED) not in outcome.timed]
    if any(it != UNTESTED and not it.endswith(SPOILED) for it in counted):
        verdict = "BROKEN"
    else:
        verdict = "ERROR" if UNTESTED in counted else "spoiled" if counted else "held"
    lines = [f"{verdict:7} {case.name} (seed {seed}): {outcome.summary}"]
    for rule in rules:
        found = [it for it in outcome.findings if it[0] == rule]
        for _, t, words in found[: 3 if rule in counted else 1]:
            when = f" (of {len(found)}) at {t - outcome.record[0]['t']:.3f} s" if outcome.record else ""
            lines.append(f"          {'' if rule in counted else 'not counted: '}{rule}{when}: {words}")
    return verdict, "\n".join(lines)

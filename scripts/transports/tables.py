"""Turns the runs' figures into Markdown."""

from collections.abc import Callable, Iterable
from statistics import fmean
from typing import Any

from .entrants import ENTRANTS

Runs = list[dict[str, Any]]


def percent(share: float) -> str:
    """With two digits, and no exponent."""
    return f"{float(f'{share * 100:.2g}'):f}".rstrip("0").rstrip(".") + "%"


def table(heading: list[str], rows: Iterable[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [heading, ["---"] * len(heading), *rows])


def mean(runs: Runs, key: str) -> float:
    return fmean(run[key] for run in runs)


def missed(runs: Runs) -> str:
    shares = [run["missed"] / run["sent"] for run in runs]
    spread = f" ({percent(min(shares))[:-1]} to {percent(max(shares))[:-1]})"
    return percent(fmean(shares)) + spread * (min(shares) < max(shares))


def processor_time(runs: Runs) -> str:
    roles = ("sender", "receiver", "relay")
    sender, receiver, relay = (fmean(run["cpu_us"].get(role, 0) for run in runs) for role in roles)
    return f"{sender:.0f} + {receiver:.0f}" + f"; {relay:.0f}" * (relay > 0)


def offences(runs: Runs) -> str:
    late, others = sum(run["delivered_late"] for run in runs), sum(sum(run["offences"].values()) for run in runs)
    return f"{late}; {others}"


def emulator(runs: Runs) -> str:
    return f"{max(run['emulator_late_ms'] for run in runs):.1f}; {sum(run['emulator_drops'] for run in runs)}"


CELLS: dict[str, Callable[[Runs], str]] = {
    "missed (least to most)": missed,
    "wire ratio; after the relays": lambda runs: f"{mean(runs, 'wire_ratio'):.2f}; {mean(runs, 'air_ratio'):.2f}",
    "delay in ms: median; 99th percentile": lambda runs: f"{mean(runs, 'p50_ms'):.0f}; {mean(runs, 'p99_ms'):.0f}",
    "µs for each message: sender + receiver; relays": processor_time,
    "messages handed over late; wrong, twice or out of order": offences,
    "the emulator's worst lateness in ms; its drops": emulator,
}


def tables(runs: Runs) -> str:
    entrants, cases = (list(dict.fromkeys(run[key] for run in runs)) for key in ("entrant", "case"))

    def row(entrant: str, cell: Callable[[Runs], str]) -> list[str]:
        groups = ([run for run in runs if (run["entrant"], run["case"]) == (entrant, case)] for case in cases)
        title = ENTRANTS[entrant].title if entrant in ENTRANTS else f"`{entrant}`"
        return [title, *(cell(group) if group else "" for group in groups)]

    return "\n\n".join(table([title, *cases], (row(it, cell) for it in entrants)) for title, cell in CELLS.items())

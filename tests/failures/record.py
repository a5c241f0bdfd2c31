"""What the applications got, from the player's record alone."""

import math
from itertools import pairwise
from typing import NamedTuple

from player import DELIVERED, LOST, NEW_EPOCH, SENT, Row
from terminal import AT_CRANE, RECORDER

DEADLINE = 0.060


class Tally(NamedTuple):
    # It is infinite if the gap still lasts at the end.
    gap_ms: float
    missed: int
    sent: int
    epochs: int

    def __str__(self) -> str:
        return f"{'lasts' if self.gap_ms == math.inf else round(self.gap_ms):>5} {self.missed:>5} {self.epochs:>2}"


def tally(rows: list[Row], writers: set[int], sinks: set[int], since: float, until: float) -> Tally:
    sent = {(it.writer, it.message): it.at for it in rows if it.kind == SENT and it.writer in writers}
    got = sorted((it.at, (it.writer, it.message)) for it in rows if it.kind == DELIVERED and it.sink in sinks)
    times = [since - 0.1, *(at for at, _ in got if since - 0.1 < at < until), until]
    in_time = {key for at, key in got if at - sent.get(key, 0) <= DEADLINE}
    due = [key for key, at in sent.items() if since - DEADLINE < at < until - DEADLINE]
    gap = math.inf if until - times[-2] > 0.5 else max(b - a for a, b in pairwise(times)) * 1e3
    epochs = sum(it.kind == NEW_EPOCH and it.sink in sinks and since < it.at < until for it in rows)
    # While the desk changes, both write, and only one can be obeyed.
    count = len(due) // len(writers)
    return Tally(gap, max(0, count - sum(it in in_time for it in due)), count, epochs)


def unnumbered(rows: list[Row]) -> int:
    """How many more the crane's application has sent than the recorder's epochs have had, as messages or losses."""
    at_recorder = [it for it in rows if it.sink == RECORDER]
    numbers = sum(it.kind == DELIVERED for it in at_recorder) + sum(it.message for it in at_recorder if it.kind == LOST)
    return sum(it.kind == SENT and it.writer == AT_CRANE for it in rows) - numbers


def breaches(rows: list[Row], changed: tuple[float, float] | None) -> list[str]:
    """Wrong bytes, a repeated message, or a command of a desk that had no control."""
    got = sorted((it for it in rows if it.kind == DELIVERED), key=lambda it: it.at)
    asked, confirmed = changed or (math.inf, math.inf)
    commands = [it for it in got if it.sink == AT_CRANE]
    writers = [it.writer for it in commands]
    checks = {
        "WRONG BYTES": any(it.message < 0 for it in got),
        "REPEATED": len({(it.sink, it.writer, it.message) for it in got}) < len(got),
        "WRONG CONTROLLER": writers != sorted(writers)
        or any(it.at > confirmed if it.writer == 1 else it.at < asked for it in commands),
    }
    return [name for name, shows in checks.items() if shows]

"""The cases of `traffic/src/cases.rs`, which a Rust program plays and judges."""

import os
import subprocess
from collections.abc import Iterator
from functools import partial

from rig.files import BUILT, HAWSER
from rig.runner import owns_the_cores
from rig.verdict import LEAST_DELIVERED, SPOILED, UNTESTED, Case, Finding, Outcome

# The cores that a case needs, if that is not 4. A large one needs 8.
CORES = {
    "long-cut-init": 1,
    **dict.fromkeys(("self-test", "every-fault-briefly", "idle"), 2),
    **dict.fromkeys(("long-cut-fleet", "restart-state", "relay-upgrade", "upload-at-cut", "transfer-heavy"), 3),
    **dict.fromkeys(("two-paths-fibre", "two-paths-radios"), 3),
    "relay-faults": 5,
}


def program(*arguments: str) -> list[list[str]]:
    """Returns the fields of each line that it prints."""
    done = subprocess.run([BUILT / "hawser-traffic", *arguments], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return [line.split("\t") for line in done.stdout.splitlines()]


def play(name: str, seed: int) -> Outcome:
    cores = "own" if owns_the_cores() else "shared"
    (delivered, timing), *lines = program("play", name, str(seed), cores, HAWSER, os.path.abspath(".."))
    findings: list[Finding] = []
    timed = set()
    for promise, verdict, is_timed, words in lines:
        rule = f"{promise}, timed" if is_timed == "true" else promise
        if rule != promise:
            timed.add(rule)
        if verdict in ("Broken", "Spoiled"):
            findings.append((rule + SPOILED * (verdict == "Spoiled"), 0, words))
        elif verdict == "Untested":
            timing += f"; {promise} was not tested: {words}"
    if int(delivered) < LEAST_DELIVERED:
        findings.append((UNTESTED, 0, "too few messages were delivered"))
    return Outcome(findings, f"{len(lines)} rules, {delivered} delivered; {timing}", timed, [])


def cases() -> Iterator[Case]:
    for name, seed, seconds, is_large, _ in program("list"):
        cores, idle_cores = (8, 10) if is_large == "true" else (CORES.get(name, 4), 5)
        length = int(seconds) + 30 * name.startswith("every-fault")
        yield Case(name, int(seed), partial(play, name), length, cores, idle_cores, pins=is_large == "true")

"""Plays one transport on one network. It needs network and process namespaces of its own: its ports
are fixed, and its processes end only with it. It reads a Trial as JSON, and prints the figures."""

import contextlib
import gc
import json
import os
import pathlib
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from . import network
from .entrants import ENTRANTS, Bench, Processes
from .judge import MILLI, SECOND, Judge, console
from .network import CUT_S, DEADLINE_MS, Stream

# For the handshakes, before any traffic. The hops lose nothing meanwhile.
CONNECT_S = 1.5
# Messages count from a second before the cut. Bytes and processor time count from the cut.
WARM_UP_S = CUT_S - 1
OVERDUE = 5 * MILLI

Running = list[tuple[str, subprocess.Popen[bytes]]]


@dataclass(frozen=True)
class Trial:
    # A key of ENTRANTS, and then any settings that replace its own.
    entrant: str
    case: str
    seed: int
    streams: int
    seconds: int
    programs: dict[str, str]


def prepare(trial: Trial, stream: Stream, folder: pathlib.Path) -> Processes:
    name, *changes = trial.entrant.split()
    entrant = ENTRANTS[name]
    settings = dict(setting.split("=", 1) for setting in entrant.settings.split() + changes)
    return entrant.start(Bench(stream, trial.programs, settings, folder / str(stream.entry)))


def wiring(number: int, stream: Stream, processes: Processes) -> Iterator[dict[str, Any]]:
    for index, path in enumerate(stream.paths):
        after_near, before_far = (path.site, path.site) if processes.relay else (path.far_in, path.near_out)
        for hop, listens, peers in [
            ("near", [path.near_in, path.near_out], [path.site, after_near]),
            ("far", [path.far_in, path.far_out], [before_far, processes.landing or path.landing]),
        ]:
            yield {"stream": number, "path": index, "hop": hop, "listens": listens, "peers": peers}


def processor_times(running: Running) -> Counter[str]:
    """In nanoseconds, by role, for all threads and with the kernel's part."""
    times: Counter[str] = Counter()
    for role, process in running:
        if process.poll() is not None:
            sys.exit(f"{process.args!r} has ended, with code {process.returncode}")
        # This is the clock that `clock_getcpuclockid` gives.
        times[role] += time.clock_gettime_ns(~process.pid << 3 | 2)
    return times


def send(plan: list[tuple[int, list[int], Judge]], origin: int) -> int:
    """Returns how many messages it has left out. After a stall of its own, to catch up would overfill the paths."""
    unsent = 0
    for at, sizes, judge in plan:
        if (wait := origin + at - time.time_ns()) > 0:
            time.sleep(wait / SECOND)
        elif wait < -OVERDUE:
            unsent += len(sizes)
            continue
        for size in sizes:
            judge.send(size)
        judge.receive()
    return unsent


def deliveries(judges: list[Judge], origin: int, seconds: int) -> dict[str, Any]:
    counted = [(judge, number) for judge in judges for number in judge.numbers_from(origin + WARM_UP_S * SECOND)]
    delays = sorted(judge.delays[number] / MILLI for judge, number in counted if number in judge.delays) or [0]
    missed = Counter((judge.sent_at[number] - origin) // SECOND for judge, number in counted if judge.is_missed(number))
    return {
        "sent": len(counted),
        "missed": missed.total(),
        "missed_by_second": [missed[second] for second in range(WARM_UP_S, seconds)],
        "delivered_late": sum(delay > DEADLINE_MS for delay in delays),
        "offences": sum((judge.offences for judge in judges), Counter()),
        "p50_ms": delays[len(delays) // 2],
        "p99_ms": delays[len(delays) * 99 // 100],
    }


def wire(hops: list[dict[str, Any]], tallies: list[dict[str, int]], sent_bytes: int) -> dict[str, Any]:
    """The cut fibre is left out, since only some transports stop sending into it."""
    offered: Counter[tuple[int, str]] = Counter()
    for hop, tally in zip(hops, tallies, strict=True):
        offered[hop["path"], hop["hop"]] += tally["bytes"]
    return {
        "wire_ratio": sum(max(offered[radio, "near"], offered[radio, "far"]) for radio in (1, 2)) / sent_bytes,
        "air_ratio": sum(offered[radio, "far"] for radio in (1, 2)) / sent_bytes,
        "emulator_late_ms": max(tally["late"] for tally in tallies) / MILLI,
        "emulator_drops": sum(tally["drops"] for tally in tallies),
    }


def play(trial: Trial, folder: pathlib.Path) -> dict[str, Any]:
    rng = random.Random(trial.seed)
    streams = [network.stream(trial.case, number) for number in range(trial.streams)]
    judges = [Judge(stream, rng) for stream in streams]
    plan = [(at, sizes, judge) for judge in judges for at, sizes in console(rng, trial.seconds)]
    plan.sort(key=lambda step: step[0])
    cut = sum(at < CUT_S * SECOND for at, _, _ in plan)

    prepared = [prepare(trial, stream, folder) for stream in streams]
    hops = [hop for number, stream in enumerate(streams) for hop in wiring(number, stream, prepared[number])]
    scenario = network.scenario(trial.case, trial.seed, trial.streams, trial.seconds)
    rig = subprocess.Popen([trial.programs["rig"], "hops"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print(json.dumps({"scenario": scenario, "count_from": CUT_S * SECOND, "hops": hops}), file=rig.stdin, flush=True)
    # A hop that waits for a core would count against the transport.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(rig.pid, os.SCHED_FIFO, os.sched_param(1))
    running = [
        (role, subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=sys.stderr))
        for role in ("receiver", "relay", "sender")
        for processes in prepared
        for command in getattr(processes, role)
    ]
    time.sleep(CONNECT_S)

    print("start", file=rig.stdin, flush=True)
    origin = time.time_ns()
    unsent = send(plan[:cut], origin)
    before = processor_times(running)
    unsent += send(plan[cut:], origin)
    spent = processor_times(running) - before
    tallies = json.loads(rig.communicate()[0])
    time.sleep(0.1)
    for judge in judges:
        judge.receive()

    sizes = [judge.sizes[number] for judge in judges for number in judge.numbers_from(origin + CUT_S * SECOND)]
    cpu_us = {role: nanoseconds / 1000 / len(sizes) for role, nanoseconds in spent.items()}
    figures = deliveries(judges, origin, trial.seconds) | wire(hops, tallies, sum(sizes))
    return figures | {"cpu_us": cpu_us, "unsent": unsent}


if __name__ == "__main__":
    # A collection would hold up the traffic.
    gc.disable()
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(play(Trial(**json.load(sys.stdin)), pathlib.Path(scratch))))

"""Plays cases side by side, each in network, mount and process namespaces of its own."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from rig.files import HAWSER, HERE
from rig.processes import Rig
from rig.verdict import VERDICTS, Case, report

UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
SET_UP = """set -e; ip link set lo up; ulimit -n "$(ulimit -H -n)"; mkdir work
for it in /dev/shm /run work; do mount -t tmpfs none $it; done; cd work; exec "$@" """
LONGEST = 400


def processor_time() -> float:
    """In a case's first process: the seconds that all its processes have run, those that have ended too."""
    ticks = 0
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            ticks += sum(map(int, stat.read_text().rpartition(")")[2].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def play_here(case: Case, seed: int, is_timed: bool) -> NoReturn:
    # In the caller's process group, the exit of its shell would wake the paused nodes. And Linux shares the
    # cores equally among sessions, so a case that overloads its own nodes does not starve the others.
    os.setsid()
    sys.setswitchinterval(0.001)
    began = time.monotonic()
    try:
        outcome = case.play(seed)
        seconds = time.monotonic() - began
        summary = f"{outcome.summary}; {processor_time():.0f} s of work in {seconds:.0f} s"
        verdict, text = report(case, seed, outcome._replace(summary=summary), is_timed)
    except Exception:
        verdict, text = "ERROR", f"ERROR   {case.name}: {traceback.format_exc()[-2000:]}"
    if verdict != "held":
        Path("../record.jsonl").write_text("".join(json.dumps(it) + "\n" for it in list(Rig.record)))
    print(text, flush=True)
    # This is the namespace's first process, so all others end with it.
    os._exit(VERDICTS[verdict])


def play_apart(case: Case, options: argparse.Namespace, cores: list[int]) -> str:
    """Returns the verdict. The case's directory is kept unless it held."""
    directory = tempfile.mkdtemp(prefix=f"hawser-{case.name}-")
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *UNSHARE]
    command += ["sh", "-c", SET_UP, "sh", sys.executable, f"{HERE}/run", "--here", case.name, f"--seed={options.seed}"]
    env = {**os.environ, "HAWSER": HAWSER, "RIG_CORES": "own" if options.timed else "shared"}
    try:
        done = subprocess.run(command, cwd=directory, env=env, timeout=LONGEST, capture_output=True, text=True)
        text = done.stdout + done.stderr
        verdict = next(
            (it for it, code in VERDICTS.items() if code == done.returncode and text.startswith(it)), "ERROR"
        )
        if not text.startswith(verdict):
            text = f"{verdict:7} {case.name} ended with code {done.returncode}: {text}\n"
    except subprocess.TimeoutExpired:
        verdict, text = "ERROR", f"ERROR   {case.name} did not end\n"
    if verdict == "held":
        shutil.rmtree(directory)
    else:
        Path(directory, "verdict.txt").write_text(text)
        text += f"          the record is in {directory}\n"
    print(text, end="", flush=True)
    return verdict


def play_all(cases: list[Case], options: argparse.Namespace) -> dict[str, str]:
    """With `--timed`, each case has cores of its own. Otherwise only one that pins a process has."""
    cores = sorted(os.sched_getaffinity(0))
    idle, change = list(cores), threading.Condition()
    running: dict[str, float] = {}
    verdicts: dict[str, str] = {}

    def need(case: Case) -> float:
        return min(len(cores), case.idle_cores if options.timed else case.cores)

    def play(case: Case, own: list[int]) -> None:
        try:
            verdicts[case.name] = play_apart(case, options, own or cores)
        finally:
            with change:
                verdicts.setdefault(case.name, "ERROR")
                del running[case.name]
                idle.extend(own)
                change.notify()

    waiting = sorted(cases, key=lambda it: -it.seconds)
    with change:
        while waiting or running:
            for case in list(waiting):
                if sum(running.values()) + need(case) <= len(cores):
                    waiting.remove(case)
                    running[case.name] = need(case)
                    own = [idle.pop() for _ in range(int(need(case)) if options.timed or case.pins else 0)]
                    threading.Thread(target=play, args=(case, own)).start()
            change.wait()
    return verdicts


def owns_the_cores() -> bool:
    """In a case's process: whether its timed verdicts count."""
    return os.environ.get("RIG_CORES") == "own"


def main(cases: list[Case]) -> int:
    parser = argparse.ArgumentParser(description="Holds $HAWSER to its promises. See tests/system/README.md.")
    parser.add_argument("names", nargs="*", metavar="CASE", help="the start of a name; with none, all are played")
    parser.add_argument("--timed", action="store_true", help="count rates and times too; needs ten idle cores")
    parser.add_argument("--seed", type=int, default=0, help="add this to every seed, to look for more faults")
    parser.add_argument("--list", action="store_true", help="only print the names")
    parser.add_argument("--here", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.here:
        [case] = [it for it in cases if it.name == options.here]
        play_here(case, case.seed + options.seed, owns_the_cores())
    for name in options.names:
        if not any(it.name.startswith(name) for it in cases):
            parser.error(f"no case's name starts with {name}")
    cases = [it for it in cases if it.name.startswith(tuple(options.names or [""]))]
    if not (options.names or options.timed or options.list):
        cases = [it for it in cases if not it.needs_idle_cores]
    if options.list:
        print("\n".join(it.name for it in cases))
        return 0
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        parser.error("the cases need root, for namespaces of their own")
    verdicts = play_all(cases, options)
    for verdict in VERDICTS:
        if names := sorted(name for name, it in verdicts.items() if it == verdict):
            worst = verdict
            print(f"{verdict}: {len(names)} of {len(cases)} cases", *([] if verdict == "held" else names))
    return VERDICTS[worst]

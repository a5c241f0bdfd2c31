#!/usr/bin/env python3
"""What an operator sees when one machine between a desk and its crane dies or stalls.

The crane sends 2,000 messages a second of 1,200 bytes, and two desks each write 100 commands a second. Desk 1 drives.
Both radios lose 5% in bursts of 20 packets. A gap is the longest time between two deliveries to an application, in the
3 s from the fault. The desks drive directly, and a recorder must get a number for each message.

With `--cranes`, each further crane has links and a desk of its own, and its driver is held to the same bar. Only the
first has its fibre cut or its desk changed.

The program is $HAWSER, or else target/release/hawser. It needs root, `cc`, `ip`, `unshare` and two quiet cores. The
exit code is 1 if a case breaks its bar, and 2 if one could not be played.
"""

import argparse
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass

from player import DELIVERED, Row
from record import Tally, breaches, tally, unnumbered
from terminal import (
    AT_CRANE,
    HAWSER,
    HOST,
    RECORDER,
    STANDBY,
    UPLOAD,
    Options,
    Terminal,
    build_player,
    hawser,
    longest_stall_ms,
)

ROLES = dict(crane=("crane",), relays=("fibre", "5g", "micro", "wan"), hosts=("north", "south"), desk=("desk-0001",))
# A driver whose streams pass through a host is back within this time after that host has gone.
THROUGH_HOST_MS = 1200
# The command for a change of desks, and the same in a cut.
COMMAND_MS = 80, 180


@dataclass(frozen=True)
class Case:
    # It is given the terminal, and the relay of `pool` that is in use.
    fault: Callable[[Terminal, str], None]
    # The driver's longest gap.
    bar_ms: float
    pool: str | None = None
    cuts_fibre: bool = False
    seconds: int = 3
    # The crane also sends its host 15 Mbit/s of low priority.
    upload: bool = False
    needs_direct: bool = False


def nothing(_terminal: Terminal, _relay: str) -> None:
    pass


def kill(*nodes: str) -> Callable[[Terminal, str], None]:
    return lambda terminal, relay: terminal.kill(*nodes or [relay])


def pause(ms: int, *nodes: str) -> Callable[[Terminal, str], None]:
    return lambda terminal, relay: terminal.pause(ms, *nodes or [relay])


def revoke(**entry: object) -> Callable[[Terminal, str], None]:
    return lambda terminal, _relay: terminal.revoke(**entry)


def restart_host(terminal: Terminal, _relay: str) -> None:
    terminal.kill(HOST)
    time.sleep(0.1)
    terminal.start(HOST)


def upgrade_host(terminal: Terminal, _relay: str) -> None:
    assert not hawser("drain", "--console", "--pid", terminal.running[HOST].pid).returncode, "the drain has failed"
    terminal.kill(HOST, how=signal.SIGTERM)
    terminal.start(HOST)
    time.sleep(0.7)
    assert not hawser("take", "--taken", "--pid", terminal.running[HOST].pid).returncode, "the take has failed"


def change_desk(terminal: Terminal, _relay: str) -> None:
    terminal.change_desk(2)


def replace_desk(terminal: Terminal, _relay: str) -> None:
    terminal.kill("desk-0001")
    terminal.change_desk(2)


CASES = {
    "nothing": Case(nothing, 40),
    "host-dies": Case(kill(HOST), 40),
    "host-restarts": Case(restart_host, 40),
    **{f"host-stalls-{ms}": Case(pause(ms, HOST), 40) for ms in (30, 100, 500, 1500)},
    "host-upgraded": Case(upgrade_host, 40),
    "all-hosts-die": Case(kill(HOST, STANDBY), 40, needs_direct=True),
    "all-hosts-stall": Case(pause(1500, HOST, STANDBY), 40, seconds=4, needs_direct=True),
    "fibre-relay-dies": Case(kill(), 60, "fibre"),
    "cut": Case(nothing, 100, cuts_fibre=True),
    "cut-host-dies": Case(kill(HOST), 100, cuts_fibre=True),
    "cut-5g-relay-dies": Case(kill(), 100, "5g", cuts_fibre=True),
    **{f"cut-5g-relay-stalls-{ms}": Case(pause(ms), 100, "5g", True) for ms in (30, 100, 500)},
    "cut-microwave-relay-dies": Case(kill(), 100, "microwave", cuts_fibre=True),
    "desk-changes": Case(change_desk, 60),
    "cut-desk-changes": Case(change_desk, 100, cuts_fibre=True),
    "desk-dies-unseen": Case(kill("desk-0001"), math.inf),
    "desk-dies": Case(replace_desk, 150),
    "long-cut": Case(nothing, 100, cuts_fibre=True, seconds=30),
    "long-cut-upload": Case(nothing, 100, cuts_fibre=True, seconds=30, upload=True),
    "revoked-desk": Case(revoke(revoked_desks=["1"]), math.inf, needs_direct=True),
    "revoked-host": Case(revoke(revoked_hosts=[dict(host=HOST, cranes="1", desks="1-3")]), math.inf, needs_direct=True),
}


def holds(name: str, driver: list[Tally], recorder: Tally, terminal: Terminal) -> bool:
    if terminal.revoked_at:
        commands = (it for it in terminal.rows() if it.kind == DELIVERED and it.sink == AT_CRANE)
        last = max(it.at for it in commands) - terminal.revoked_at
        terminal.notes.append(f"the last command came {last * 1e3:.0f} ms after the reload")
        return last < 1
    loses_host = terminal.options.through_host and "host" in name
    asked, confirmed = terminal.changed or (0, 0)
    # With every host stalled, the recorder's time runs from their return.
    recorder_ms = 1700 + 1500 * (name == "all-hosts-stall") if "host" in name else 300
    bar = THROUGH_HOST_MS if loses_host else CASES[name].bar_ms
    return (
        all(it.gap_ms <= bar for it in driver)
        and (loses_host or "desk" in name or not any(it.epochs for it in driver))
        and (name == "all-hosts-die" or recorder.gap_ms <= recorder_ms)
        and (not name.startswith("long-cut") or all(it.missed <= it.sent / 1000 for it in driver))
        and (confirmed - asked) * 1e3 <= COMMAND_MS[CASES[name].cuts_fibre]
    )


def costs(seconds: float, radio_bytes: int, used: dict[str, float]) -> str:
    of_role = {role: sum(it for node, it in used.items() if node.startswith(names)) for role, names in ROLES.items()}
    times = ", ".join(f"{role} {it / seconds / 2100 * 1e6:.0f}" for role, it in of_role.items())
    return f"radios {radio_bytes / seconds / 2_410_000:.3f} of the messages; us a message: {times}"


def judge_crowd(terminal: Terminal, since: float, until: float) -> tuple[list[Tally], list[str]]:
    """The tally of each of its streams, and what was wrong."""
    tallies, wrong = [], set()
    for rows, writer, sink in (it for share in terminal.crowd for it in share.streams()):
        tallies.append(tally(rows, {writer}, {sink}, since, until))
        got = [(it.writer, it.message) for it in rows if it.kind == DELIVERED]
        if len(set(got)) < len(got) or any(it[0] != writer or it[1] < 0 for it in got):
            wrong.add("WRONG MESSAGE IN THE CROWD")
    if tallies:
        gaps, missed, sent, epochs = zip(*tallies, strict=True)
        worst = f"worst gap {max(gaps):.0f} ms, {sum(it > 40 for it in gaps)} streams over 40"
        terminal.notes.append(f"the others: {worst}, {sum(missed)} of {sum(sent)} missed, {sum(epochs)} epochs")
    return tallies, list(wrong)


def judge_numbers(terminal: Terminal) -> list[str]:
    """Stops the video. With no host left, it starts one, since only a host can tell the recorder."""
    terminal.tell(f"send {AT_CRANE} 7300 0 0 0")
    if not {HOST, STANDBY} & terminal.running.keys():
        terminal.start(HOST)
    until = time.monotonic() + 5
    while True:
        time.sleep(0.3)
        after_ends = sum(it["count"] for it in terminal.log(f"desk-{RECORDER:04}", "lost_after_end"))
        count = unnumbered(terminal.rows()) - after_ends - terminal.refused_at_crane()
        if not count or time.monotonic() > until:
            return [f"{count} HAVE NO NUMBER AT THE RECORDER"] if count else []


def upload_mbit(rows: list[Row], since: float, until: float) -> float:
    count = sum(it.kind == DELIVERED and it.sink == UPLOAD and since < it.at < until for it in rows)
    return count * 1200 * 8e-6 / (until - since)


def play(name: str, terminal: Terminal) -> bool:
    case = CASES[name]
    terminal.begin()
    if case.cuts_fibre:
        terminal.link("fibre", cut=1)
        time.sleep(2)
    relay = terminal.active_relay(case.pool) if case.pool else ""
    carried, used = terminal.carried("5g", "microwave"), terminal.processor_seconds()
    since = time.monotonic()
    case.fault(terminal, relay)
    time.sleep(max(0, since + case.seconds - time.monotonic()))
    until = time.monotonic()
    if name in ("nothing", "long-cut"):
        radio_bytes = sum(terminal.carried("5g", "microwave").values()) - sum(carried.values())
        used = {node: it - used[node] for node, it in terminal.processor_seconds().items()}
        terminal.notes.append(costs(case.seconds, radio_bytes, used))
    rows, desks = terminal.rows(), {1, terminal.driver}
    # A desk that has lost control may go on watching, so only the driver's video counts.
    changed_at = terminal.changed[1] if terminal.changed else math.inf
    video = [it for it in rows if not (it.kind == DELIVERED and it.sink == 1 and it.at > changed_at)]
    driver = [tally(rows, desks, {AT_CRANE}, since, until), tally(video, {AT_CRANE}, desks, since, until)]
    recorder = tally(rows, {AT_CRANE}, {RECORDER}, since, until)
    if (stall := longest_stall_ms(rows, since, until)) > 10:
        terminal.notes.append(f"the machine stalled for {stall:.0f} ms")
    if case.upload:
        terminal.notes.append(f"the upload got {upload_mbit(rows, since, until):.1f} Mbit/s")
    others, wrong = judge_crowd(terminal, since, until)
    wrong += [] if terminal.revoked_at else judge_numbers(terminal)
    wrong += breaches(terminal.rows(), terminal.changed)
    is_good = holds(name, driver + others, recorder, terminal) and not wrong
    verdict = f"{'ok  ' if is_good else 'MISS'} {'; '.join(wrong + terminal.notes)}"
    print(f"{name:<25}| {driver[0]} | {driver[1]} | {recorder} | {verdict}", flush=True)
    return is_good


def play_all(arguments: argparse.Namespace, home: str) -> bool:
    for command in "ip link set lo up", "mount -t tmpfs none /run", f"mount -t tmpfs none {home}":
        subprocess.run(command.split(), check=True)
    build_player(home)
    print(f"{'gap in ms, missed, epochs':<25}|  desk to crane |  crane to desk |    to recorder |", flush=True)
    names = arguments.cases or [it for it in CASES if not (arguments.through_host and CASES[it].needs_direct)]
    all_hold = True
    for name, run in ((name, run) for name in names for run in range(arguments.runs)):
        with tempfile.TemporaryDirectory(dir=home) as directory:
            subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)
            os.chdir(directory)
            chosen = {it: getattr(arguments, it) for it in ("far", "fades", "down", "through_host", "cranes", "rate")}
            terminal = Terminal(arguments.seed + run, Options(**chosen, upload=CASES[name].upload))
            try:
                all_hold &= play(name, terminal)
            finally:
                terminal.end()
                os.chdir(home)
    return all_hold


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--far", action="store_true", help="the desks are 8 ms from the hosts")
    parser.add_argument("--fades", action="store_true", help="the radios lose in fades of 10 ms")
    parser.add_argument("--down", action="store_true", help="the desk sends the 2,000 messages, and the crane the 100")
    parser.add_argument("--through-host", action="store_true", help="that route, where a host's fault may cost 1.2 s")
    parser.add_argument("--cranes", type=int, default=1, choices=range(1, 351), metavar="N", help="all are driven")
    parser.add_argument("--rate", type=int, default=2000, help="the messages a second of each crane but the first")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if unknown := set(arguments.cases) - set(CASES):
        parser.error(f"there is no case {', '.join(unknown)}")
    if not arguments.inside:
        with tempfile.TemporaryDirectory() as home:
            alone = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
            command = [*alone, sys.executable, "-B", os.path.abspath(__file__), *sys.argv[1:], "--inside", home]
            code = subprocess.run(command, env=os.environ | dict(HAWSER=HAWSER, HOME=home), timeout=3600).returncode
        # `unshare` exits with 1 if it fails.
        sys.exit({0: 0, 11: 1}.get(code, 2))
    try:
        code = 0 if play_all(arguments, arguments.inside) else 11
    except Exception:
        traceback.print_exc()
        code = 2
    # This is the namespace's first process, so all others end with it.
    os._exit(code)


if __name__ == "__main__":
    main()

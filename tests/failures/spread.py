#!/usr/bin/env python3
"""What the drivers of a whole host see when that host and its standby stall and die, on many machines.

    spread.py fleet FOLDER --cranes N
    spread.py play FOLDER --machines HOST,STANDBY,MACHINE,... --machine MACHINE --start TIME

Copy the folder to every machine, and play on each. The other machines share the cranes, each with its desk, its links
and relays of its own. The first two desks of each are on the next machine. Give the hosts a second for every four
cranes before TIME, to assign the desks.

Both hosts stall for 1.5 s at 10 s, and are killed at 30 s. With `--destroyed`, destroy their machines then instead.
Each machine prints a line of JSON, with the gaps of its applications in each 10 s. It needs root, `cc` and `unshare`.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from crowd import CRANES_EACH, Crowd, desk_of
from player import DELIVERED, LINKS, LOST, Player, local, relay_port, relays_of
from record import tally
from terminal import (
    HOST,
    STANDBY,
    Options,
    Terminal,
    build_player,
    hawser,
    longest_stall_ms,
    moved,
    start_service,
    toml,
)

# Each lasts ten seconds, and a fault comes at its start.
PHASES = ["before", "hosts-stall", "between", "hosts-die"]
APART = 2


class Spread:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.files = {it.stem: it.read_text() for it in arguments.folder.rglob("*.toml")}
        self.hosts, self.others = arguments.machines[:2], arguments.machines[2:]
        self.addresses = [socket.gethostbyname(it) for it in self.others]
        # A terminal's first crane is not of its crowd.
        count, shares = sum(it.startswith("crane-") for it in self.files) - 1, len(self.others)
        self.shares = [range(2 + count * it // shares, 2 + count * (it + 1) // shares) for it in range(shares)]
        self.origin = arguments.start - time.time() + time.monotonic()

    def desk_machine(self, machine: int, crane: int) -> int:
        return machine + (crane in self.shares[machine][:APART] and machine + 1 < len(self.shares))

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, self.origin + seconds - time.monotonic()))

    def start(self, node: str, text: str, kind: str = "endpoint") -> subprocess.Popen[bytes]:
        file = Path(f"{node}.toml")
        file.touch(0o600)
        file.write_text(text)
        return start_service(node, file, kind)

    def host_file(self, node: str) -> str:
        """Its peers are on their machines, and each crane has the relays of its own."""
        file = tomllib.loads(self.files[node])
        pools, peers = file.pop("pool"), {it["name"]: it for it in file["peer"]}
        file |= dict(threads=self.arguments.threads, peer=[])
        for machine, crane in ((machine, it) for machine, share in enumerate(self.shares) for it in share):
            own, desk = peers[f"crane-{crane:04}"], peers[f"desk-{desk_of(crane):04}"]
            for path in own["path"]:
                relays = pools[path.pop("pool")]["relays"]
                path["relays"] = [it | {"address": self.at(machine, it["address"])} for it in relays]
            desk["path"][0]["connect"] = self.at(self.desk_machine(machine, crane), desk["path"][0]["connect"])
            file["peer"] += [own, desk]
        return "".join(f"{key} = {toml(it)}\n" for key, it in file.items())

    def at(self, machine: int, address: str) -> str:
        return address.replace("127.0.0.1", self.addresses[machine])

    def play_host(self, node: str) -> object:
        process = self.start(node, self.host_file(node))
        for crane in (it for share in self.shares for it in share if node == HOST):
            names = f"desk-{desk_of(crane):04}", f"crane-{crane:04}"
            while (done := hawser("desk", "control", *names, "--pid", process.pid)).returncode:
                assert time.monotonic() < self.origin, done.stderr + Path(f"{node}.err").read_text()
                time.sleep(0.1)
        early = self.origin - time.monotonic()
        for at, how in (
            (10, signal.SIGSTOP),
            (11.5, signal.SIGCONT),
            (30 + 10 * self.arguments.destroyed, signal.SIGKILL),
        ):
            self.wait_until(at)
            process.send_signal(how)
        return {"ready_s_early": round(early)}

    def play_share(self, machine: int) -> object:
        ways = Player("ways", 0)
        for link in LINKS:
            ways.link(link.name, delay=link.centre_ms)
            for number in relays_of(link):
                ways.wire(relay_port(number) + 2, relay_port(number), link.name)
                self.start(f"{link.name}-{number}", self.files[f"{link.name}-{number}"], "relay")
        # Each crowd, with the sinks that are here.
        crowds: list[tuple[Crowd, set[int]]] = []
        for owner in range(max(0, machine - 1), machine + 1):
            share = self.shares[owner] if owner == machine else self.shares[owner][:APART]
            for cranes in (share[it : it + CRANES_EACH] for it in range(0, len(share), CRANES_EACH)):
                crowds.append(self.start_crowd(cranes, owner, machine))
        self.wait_until(-2)
        for crowd, _ in crowds:
            crowd.begin(self.arguments.rate)
        self.wait_until(10 * len(PHASES) + 1)
        streams = [it for crowd, here in crowds for it in crowd.streams() if it[2] in here]
        result = {}
        for index, name in enumerate(PHASES):
            since, until = self.origin + 10 * index, self.origin + 10 * (index + 1)
            tallies = [tally(rows, {writer}, {sink}, since, until) for rows, writer, sink in streams]
            got = [(it, writer) for rows, writer, _ in streams for it in rows if since < it.at < until]
            result[name] = {
                "gaps_ms": sorted(round(min(it.gap_ms, 10_000)) for it in tallies),
                "epochs": sum(it.epochs for it in tallies),
                "delivered": sum(it.kind == DELIVERED for it, _ in got),
                "lost": sum(it.message for it, _ in got if it.kind == LOST),
                "wrong": sum(it.kind == DELIVERED and (it.writer != writer or it.message < 0) for it, writer in got),
                "stall_ms": round(longest_stall_ms([it for it, _ in got], since, until)),
            }
        return result

    def start_crowd(self, cranes: range, owner: int, machine: int) -> tuple[Crowd, set[int]]:
        def first_on(place: int) -> int:
            return self.shares[max(0, place - 1)][0]

        crowd, here = Crowd(cranes, self.arguments.seed, False, False, elsewhere=first_on(machine)), set()
        for index, crane in enumerate(cranes):
            node, desk = f"crane-{crane:04}", f"desk-{desk_of(crane):04}"
            if owner == machine:
                here.add(2 * index)
                self.start(node, moved(self.files[node], crowd.moves[node]))
            if self.desk_machine(owner, crane) == machine:
                here.add(2 * index + 1)
                ways = crowd.moves[desk]
                if owner != machine:
                    shift = 16 * (first_on(machine) - first_on(owner))
                    ways = {key: self.at(owner, local(int(it.split(":")[1]) + shift)) for key, it in ways.items()}
                listens = 7409 + 10 * desk_of(crane)
                self.start(desk, moved(self.files[desk], ways | {local(listens): f"0.0.0.0:{listens}"}))
        return crowd, here

    def play(self) -> object:
        name = self.arguments.machine
        if name in self.hosts:
            return self.play_host([HOST, STANDBY][self.hosts.index(name)])
        return self.play_share(self.others.index(name))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["fleet", "play"])
    parser.add_argument("folder", type=lambda it: Path(it).absolute())
    parser.add_argument("--cranes", type=int, default=250, choices=range(1, 350), metavar="N")
    parser.add_argument("--machines", type=lambda it: it.split(","))
    parser.add_argument("--machine")
    parser.add_argument("--start", type=int, help="in seconds since 1970")
    parser.add_argument("--rate", type=int, default=2000, help="each crane's messages a second")
    parser.add_argument("--threads", type=int, default=2, help="of each host")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--destroyed", action="store_true")
    parser.add_argument("--logs", type=lambda it: Path(it).absolute(), help="a folder for the services' logs")
    arguments = parser.parse_args()
    # As the first process of a namespace, it leaves no other behind.
    if os.getpid() != 1:
        alone = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        own_ports = ["--net"] if arguments.step == "fleet" else []
        os.execvp("unshare", [*alone, *own_ports, sys.executable, "-B", *sys.argv])
    subprocess.run("mount -t tmpfs none /dev/shm".split(), check=True)
    home = tempfile.mkdtemp(dir="/dev/shm")
    build_player(home)
    os.chdir(tempfile.mkdtemp(dir=home))
    if arguments.step == "fleet":
        Terminal(1, Options(False, False, False, False, arguments.cranes + 1, arguments.rate, False)).end()
        shutil.copytree("fleet", arguments.folder)
    else:
        print(json.dumps(Spread(arguments).play()), flush=True)
    if arguments.logs:
        arguments.logs.mkdir(parents=True, exist_ok=True)
        for log in Path().glob("*.log"):
            shutil.copy(log, arguments.logs)


if __name__ == "__main__":
    main()

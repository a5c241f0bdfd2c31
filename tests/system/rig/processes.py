"""The processes and the applications, which note in the record all that they do and see."""

import itertools
import json
import os
import signal
import socket
import struct
import subprocess
import threading
from collections.abc import Sequence
from typing import Any

from rig.files import HAWSER
from rig.messages import seal, unseal
from rig.network import Address, Loop, udp
from rig.record import Record, now, of, sleep

FRAMES = {1: "message", 2: "lost", 3: "late", 4: "epoch", 5: "ended", 9: "controller"}
# How long to wait for a step of a case's set-up, so that only a stuck one outlasts it.
PATIENCE = 30


class Rig:
    """Runs each node from the file of its name. A process has one rig."""

    record: Record = []

    def __init__(self) -> None:
        self.loop = Loop()
        self.processes: dict[str, subprocess.Popen[str]] = {}
        # What stands before the program in a node's command line.
        self.prefixes: dict[str, list[str]] = {}
        self.note("begin")

    def note(self, kind: str, /, **fields: Any) -> None:
        self.record.append({"t": now(), **fields, "kind": kind})

    def find(self, kind: str, since: float = 0, **fields: object) -> Record:
        return [it for it in of(self.record, kind, **fields) if it["t"] >= since]

    def wait(self, kind: str, since: float = 0, limit: float = 5, **fields: object) -> Record:
        until, seen = now() + limit, 0
        while now() < until:
            fresh = self.record[seen:]
            seen += len(fresh)
            if found := [it for it in of(fresh, kind, **fields) if it["t"] >= since]:
                return found
            sleep(0.01)
        return []

    def expect(self, kind: str, since: float = 0, **fields: object) -> None:
        """Waits for something without which the case cannot be played."""
        assert self.wait(kind, since, PATIENCE, **fields), (kind, fields, self.find("line")[-5:])

    def listen(self, port: int, node: str | None = None) -> None:
        """An application that reads frames. It leaves out a kind 9 that only repeats the last one before a message."""
        named: dict[int, tuple[int, int]] = {}
        repeats: dict[int, dict] = {}

        def frame(data: bytes, source: Address, at: float) -> None:
            _, kind, _, id, epoch, number, value = struct.unpack(">BBHIQQQ", data[:32])
            if (repeat := repeats.pop(id, None)) and kind != 1:
                self.note("controller", **repeat)
            if kind in FRAMES:
                place = dict(node=node, stream=id, gateway=f"{port}/{id}", epoch=f"{epoch:016x}")
                fields = dict(t=at, number=number, value=value, **place, **(unseal(data[32:]) if kind == 1 else {}))
                if kind == 9 and named.get(id) == (number, value):
                    repeats[id] = fields
                else:
                    self.note(FRAMES[kind], **fields)
                if kind == 9:
                    named[id] = number, value

        self.loop.read(udp(port), frame)

    def start(self, node: str, file: str | None = None) -> None:
        self.note("start", node=node)
        service = "relay" if node.startswith("relay") or os.path.exists(f"{node}.secret") else "endpoint"
        command = [*self.prefixes.get(node, []), HAWSER, service, file or f"{node}.toml"]
        child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.processes[node] = child

        def follow() -> None:
            for text in child.stdout or []:
                line = json.loads(text) if text.startswith("{") else dict(event="stderr", message=text.strip())
                self.note("line", **{**line, "node": node, "pid": child.pid})
            if self.processes.get(node) is child or child.wait() not in (0, -signal.SIGKILL):
                self.note("crash", node=node, code=child.wait())

        threading.Thread(target=follow, daemon=True).start()

    def stop(self, node: str, how: signal.Signals = signal.SIGKILL) -> None:
        child = self.processes.pop(node)
        self.note("stop", node=node, how=how.name, pid=child.pid)
        child.send_signal(how)
        child.send_signal(signal.SIGCONT)
        try:
            child.wait(10)
        except subprocess.TimeoutExpired:
            self.note("crash", node=node, code="no exit in 10 s")
            child.kill()
            child.wait()
        self.note("exit", node=node)

    def pause(self, node: str) -> None:
        """Returns when every thread has stopped."""
        self.note("pause", node=node)
        self.processes[node].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, node: str) -> None:
        self.processes[node].send_signal(signal.SIGCONT)
        self.note("resume", node=node)

    def reload(self, node: str, limit: float = 3) -> bool:
        """Returns whether the node has reloaded within `limit`."""
        began = now()
        self.note("reload", node=node)
        self.processes[node].send_signal(signal.SIGHUP)
        is_done = bool(self.wait("line", began, limit, node=node, event="reloaded"))
        if limit and not is_done:
            self.note("not_reloaded", node=node)
        return is_done

    def command_later(
        self, verb: str, node: str, peer: str = "crane-17", prefix: Sequence[str] = ()
    ) -> threading.Thread:
        began, command = now(), [*prefix, HAWSER, verb, peer, "--pid", str(self.processes[node].pid)]

        def give() -> None:
            done = subprocess.run(command, capture_output=True, text=True)
            says = (done.stdout + done.stderr).strip()
            self.note("command", verb=verb, node=node, began=began, ok=done.returncode == 0, says=says)

        thread = threading.Thread(target=give)
        thread.start()
        return thread

    def command(self, verb: str, node: str, peer: str = "crane-17", prefix: Sequence[str] = ()) -> bool:
        """Gives a take or a release, and returns whether it was confirmed."""
        before = len(self.record)
        self.command_later(verb, node, peer, prefix).join()
        return bool(of(self.record[before:], "command", verb=verb, node=node)[-1]["ok"])

    def first_take(self, node: str, peer: str = "crane-17") -> None:
        """Gives a crane that lists its consoles its first controller. This is set-up, and not in the record."""
        self.expect("line", node=node, event="ready")
        until, command = now() + PATIENCE, [HAWSER, "take", peer, "--pid", str(self.processes[node].pid)]
        while (done := subprocess.run(command, capture_output=True, text=True)).returncode:
            assert now() < until, done.stderr

    def note_lag(self) -> None:
        if self.loop.lag > 0.005:
            self.note("held_up", began=now() - self.loop.lag - 0.002)
            self.note("lag", seconds=self.loop.lag)
        self.loop.lag = 0

    def finish(self) -> Record:
        self.note("lag", seconds=self.loop.lag)
        return list(self.record)


class Writer:
    """An application that sends into a gateway. A datagram for a closed port is recorded as `bounced`."""

    def __init__(self, rig: Rig, name: str, port: int, per_second: float, size: int) -> None:
        self.rig, self.name, self.size, self.count, self.is_on = rig, name, size, itertools.count(), True
        self.out = udp()
        self.out.connect(("127.0.0.1", port))
        rig.loop.every(1 / per_second, self.send)

    def send(self, count: int = 1) -> None:
        for _ in range(count if self.is_on else 0):
            index = next(self.count)
            try:
                self.out.send(seal(self.name, index, self.size))
                bounced = bool(self.out.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
            except ConnectionRefusedError:
                bounced = True
            # The time is taken after the call, so an age is never too high.
            self.rig.note("send", writer=self.name, index=index, bounced=bounced)

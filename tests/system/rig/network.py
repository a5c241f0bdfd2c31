"""Sockets, the thread that serves them, and the proxy that plays a path."""

import contextlib
import heapq
import itertools
import os
import random
import select
import socket
import struct
import threading
import traceback
from collections.abc import Callable, Collection
from typing import Any

from rig.record import now
from rig.verdict import VERDICTS

SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35
HEADERS = 28
WAYS = ("up", "down")

Address = tuple[Any, ...]
Call = Callable[[], object]
# Takes a datagram, its source, and the kernel's time of its arrival.
Handler = Callable[[bytes, Address, float], object]


def local(port: int) -> str:
    return f"127.0.0.1:{port}"


def prepare(it: socket.socket) -> socket.socket:
    it.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    it.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    it.setblocking(False)
    return it


def udp(port: int = 0) -> socket.socket:
    it = prepare(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    it.bind(("127.0.0.1", port))
    return it


def send(it: socket.socket, data: bytes | bytearray, to: int | Address) -> None:
    """A fault may have taken the device or the port away, so an error is only a loss."""
    with contextlib.suppress(OSError):
        it.sendto(data, ("127.0.0.1", to) if isinstance(to, int) else to)


class Loop:
    """One thread for all the proxies and applications."""

    # The greatest `lag` in this process. Nothing resets it.
    worst_lag = 0.0

    def __init__(self) -> None:
        self.poll, self.order, self.lock = select.epoll(), itertools.count(), threading.Lock()
        self.readers: dict[int, tuple[socket.socket, Handler]] = {}
        self.timers: list[tuple[float, int, Call]] = []
        # The most that a timer has been late.
        self.lag = 0.0
        threading.Thread(target=self.run, daemon=True).start()

    def read(self, it: socket.socket, handle: Handler) -> socket.socket:
        self.readers[it.fileno()] = (it, handle)
        self.poll.register(it, select.EPOLLIN)
        return it

    def at(self, when: float, call: Call) -> None:
        with self.lock:
            heapq.heappush(self.timers, (when, next(self.order), call))

    def after(self, seconds: float, call: Call) -> None:
        self.at(now() + seconds, call)

    def every(self, seconds: float, call: Call) -> None:
        def again() -> None:
            self.after(seconds, again)
            call()

        self.after(seconds, again)

    def run(self) -> None:
        try:
            while True:
                self.turn()
        except Exception:
            # With no proxies, every rule that forbids a delivery would hold.
            traceback.print_exc()
            os._exit(VERDICTS["ERROR"])

    def turn(self) -> None:
        for descriptor, _ in self.poll.poll(0.001):
            it, handle = self.readers[descriptor]
            for _ in range(200):
                try:
                    data, [(_, _, stamp)], _, source = it.recvmsg(70000, 64)
                except BlockingIOError:
                    break
                seconds, nanos = struct.unpack("qq", stamp)
                handle(data, source, seconds + nanos / 1e9)
        until = now()
        while self.timers and self.timers[0][0] <= until:
            with self.lock:
                when, _, call = heapq.heappop(self.timers)
            self.lag = max(self.lag, until - when)
            Loop.worst_lag = max(Loop.worst_lag, self.lag)
            call()


class Wire:
    """A path that is never faster than `delay`. Each way it loses the share `loss`, in bursts with a mean of 10.

    The way `up` leads from whoever dials `port` to the port `to`.
    """

    def __init__(self, loop: Loop, port: int, to: int, delay: float, loss: float = 0, seed: int = 0) -> None:
        self.loop, self.to, self.delay, self.loss = loop, ("127.0.0.1", to), delay, loss
        self.dice, self.in_burst = random.Random(f"{seed} {port}"), dict.fromkeys(WAYS, False)
        # Faults at the entrance: the ways that are cut, a share that is dropped, and a further delay.
        self.cut_ways: Collection[str] = ()
        self.drops = self.queue = 0.0
        # A rate in Mbit/s, and the seconds that its drop-tail queue holds.
        self.narrow: tuple[float, float] | None = None
        self.free_at = dict.fromkeys(WAYS, 0.0)
        # At the exit each way is "pass", "drop" or "hold".
        self.exits = dict.fromkeys(WAYS, "pass")
        self.held: dict[str, list[tuple[socket.socket, bytes, Address]]] = {it: [] for it in WAYS}
        # As in a NAT, each address that dials gets a socket of its own.
        self.backs: dict[Address, socket.socket] = {}
        self.front = loop.read(udp(port), self.upwards)

    def upwards(self, data: bytes, client: Address, at: float) -> None:
        self.heard_at = at
        if client not in self.backs:
            self.backs[client] = self.loop.read(udp(), lambda it, _, at: self.carry("down", at, self.front, it, client))
        self.carry("up", at, self.backs[client], data, self.to)

    def carry(self, way: str, at: float, out: socket.socket, data: bytes, to: Address) -> None:
        if way in self.cut_ways or (self.drops and self.dice.random() < self.drops):
            return
        if self.narrow:
            mbit, queue = self.narrow
            if self.free_at[way] > at + queue:
                return
            at = self.free_at[way] = max(at, self.free_at[way]) + (len(data) + HEADERS) * 8 / (mbit * 1e6)
        self.in_burst[way] = self.dice.random() < (0.9 if self.in_burst[way] else 0.1 * self.loss / (1 - self.loss))
        if not self.in_burst[way]:
            self.loop.at(at + self.delay + self.queue, lambda: self.leave(way, out, data, to))

    def leave(self, way: str, out: socket.socket, data: bytes, to: Address) -> None:
        if self.exits[way] == "pass":
            send(out, data, to)
        elif self.exits[way] == "hold":
            self.held[way].append((out, data, to))

    def cut(self, is_cut: bool) -> None:
        self.exits = dict.fromkeys(WAYS, "drop" if is_cut else "pass")

    def set_exit(self, way: str, state: str) -> None:
        def change() -> None:
            self.exits[way] = state
            while state == "pass" and self.held[way]:
                send(*self.held[way].pop(0))

        self.loop.after(0, change)

    def change_ports(self) -> None:
        for old in self.backs.values():
            self.loop.poll.unregister(old)
        self.backs = {}

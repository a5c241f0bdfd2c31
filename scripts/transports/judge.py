"""The applications at both ends. They know no transport, and check every byte of every message."""

import random
import socket
import struct
import time
from collections import Counter
from collections.abc import Iterator

from .network import DEADLINE_MS, Stream

SECOND, MILLI = 10**9, 10**6
FULL_BYTES = 1200
NUMBER = struct.Struct("!Q")
TIMESPEC = struct.Struct("qq")
SO_TIMESTAMPNS = 35


def console(rng: random.Random, seconds: int) -> Iterator[tuple[int, list[int]]]:
    """The `console` traffic of scenarios/README.md: times, each with the sizes of the messages that are sent then."""
    commands, frames = 200, 4 * 60
    command_phase, frame_phase = rng.random(), rng.random()
    for beat in range(seconds * commands):
        yield int((beat + command_phase) / commands * SECOND), [96]
    for beat in range(seconds * frames):
        count = round((2000 - commands) / frames * rng.uniform(0.5, 1.5))
        yield int((beat + frame_phase) / frames * SECOND), [FULL_BYTES] * (count - 1) + [rng.randint(32, FULL_BYTES)]


class Judge:
    """Sends and receives one stream. The kernel dates each delivery, so it does not matter when that is read."""

    def __init__(self, stream: Stream, rng: random.Random) -> None:
        self.noise = rng.randbytes(1 << 20)
        self.entry = ("127.0.0.1", stream.entry)
        self.sender = socket.socket(type=socket.SOCK_DGRAM)
        self.receiver = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.receiver.bind(("127.0.0.1", stream.exit))
        self.sent_at: list[int] = []
        self.sizes: list[int] = []
        # Of the messages that came intact and in order, by their numbers.
        self.delays: dict[int, int] = {}
        self.last = -1
        self.offences: Counter[str] = Counter()

    def message(self, number: int) -> bytes:
        start = number * 7919 % (len(self.noise) - FULL_BYTES)
        return NUMBER.pack(number) + self.noise[start : start + self.sizes[number] - NUMBER.size]

    def send(self, size: int) -> None:
        self.sizes.append(size)
        message = self.message(len(self.sent_at))
        self.sent_at.append(time.time_ns())
        self.sender.sendto(message, self.entry)

    def receive(self) -> None:
        while True:
            try:
                data, [(_, _, stamp)], _, _ = self.receiver.recvmsg(2 * FULL_BYTES, 64)
            except BlockingIOError:
                return
            seconds, nanoseconds = TIMESPEC.unpack(stamp)
            self.check(data, seconds * SECOND + nanoseconds)

    def check(self, data: bytes, arrived: int) -> None:
        number = int.from_bytes(data[: NUMBER.size])
        if number >= len(self.sizes) or data != self.message(number):
            self.offences["wrong"] += 1
        elif number in self.delays:
            self.offences["duplicate"] += 1
        elif number < self.last:
            self.offences["out_of_order"] += 1
        else:
            self.last = number
            self.delays[number] = arrived - self.sent_at[number]

    def numbers_from(self, start: int) -> list[int]:
        return [number for number, at in enumerate(self.sent_at) if at >= start]

    def is_missed(self, number: int) -> bool:
        return number not in self.delays or self.delays[number] > DEADLINE_MS * MILLI

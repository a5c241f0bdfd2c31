"""The endpoint and its handles. Each handle keeps its endpoint from being collected."""

import asyncio
import math
import select
import time
from collections.abc import AsyncIterator, Iterable, Iterator
from os import PathLike
from typing import Literal, NamedTuple, Self

from . import _events, _native
from ._config import Console, Path, Receive, Send
from ._errors import Closed, ConfigWarning, NoEpoch
from ._events import Event
from ._stats import PathStats, PeerStats, StreamStats

# A native wait cannot be interrupted or cancelled, so it is made in pieces of this many seconds.
_LONGEST_NATIVE_WAIT = 0.05


class Endpoint:
    """Connections to any number of peers, carried by threads of its own.

    With a `file`, it starts that file's peers, and the file decides the threads. Use it in a `with`
    statement, or call `close`. Threads may share it. The child of a `fork` may close it, but not use it.
    """

    def __init__(self, file: str | PathLike[str] | None = None, *, threads: int = 1) -> None:
        self._native = _native.Endpoint(file, threads)
        self._native.warn(ConfigWarning, 2)

    @classmethod
    def attach(cls, socket: str | PathLike[str]) -> Self:
        """Attaches to the `hawser endpoint` that listens at `socket`, for its streams that have `ring = true`.

        One program has a stream at a time, from its first sender or receiver on. The handles outlast the service's
        restarts. Changes of peers, hand-overs and counters are the service's business, and raise `Error`.
        """
        endpoint = cls.__new__(cls)
        endpoint._native = _native.Endpoint.attach(socket)
        return endpoint

    def add_peer(
        self,
        name: str,
        *,
        role: Literal["initiator", "responder"],
        id: int,
        key: str,
        public_key: str | None = None,
        paths: Iterable[Path],
        streams: Iterable[Send | Receive] = (),
        keep_alive: float | None = None,
        generation: int = 0,
        importance: int = 0,
        clock_error: float | None = None,
        same_host: bool = False,
        consoles: Iterable[Console] = (),
        standby: bool | None = None,
        take_waiting: bool = False,
        takeover_after: float | None = None,
        state_directory: str | PathLike[str] | None = None,
    ) -> "Peer":
        """Starts a connection. It blocks while DNS names are looked up, but does not wait for the peer.

        `key` is this end's private key, and `public_key` is the peer's. The two ends have the same `id`,
        different roles, and their paths in the same order. A responder that lists `consoles` has no `public_key`.
        """
        config = dict(
            name=name,
            role=role,
            id=id,
            key=key,
            public_key=public_key,
            paths=list(paths),
            streams=list(streams),
            keep_alive=keep_alive,
            generation=generation,
            importance=importance,
            clock_error=clock_error,
            same_host=same_host,
            consoles=list(consoles),
            standby=standby,
            take_waiting=take_waiting,
            takeover_after=takeover_after,
            state_directory=state_directory,
        )
        peer = Peer(self, self._native.add_peer(config))
        self._native.warn(ConfigWarning, 2)
        return peer

    def peer(self, name: str) -> "Peer":
        """The peer of this name."""
        return Peer(self, self._native.peer(name))

    def peers(self) -> list["Peer"]:
        """Every peer, sorted by name."""
        return [Peer(self, peer) for peer in self._native.peers()]

    def events(self) -> "Receiver":
        """The events of every stream that has no narrower receiver."""
        return Receiver(self, self._native.events())

    def reload(self) -> None:
        """Reads the file again, and changes only what differs."""
        self._native.reload()
        self._native.warn(ConfigWarning, 2)

    def close(self) -> None:
        """Sends what has been taken, and stops. It takes at most the longest deadline and half a second."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.to_thread(self.close)


class Peer:
    """The connection to one peer, and its streams."""

    def __init__(self, endpoint: Endpoint, native: _native.Peer) -> None:
        self._endpoint, self._native = endpoint, native

    @property
    def name(self) -> str:
        """What this endpoint calls the peer."""
        return self._native.name()

    def sender(self, stream: str) -> "Sender":
        """A handle that sends on the stream of this name. Any number may be taken."""
        return Sender(self._endpoint, self._native.sender(stream))

    def receiver(self, stream: str) -> "Receiver":
        """The events of the receive stream of this name. There is one such receiver at a time."""
        return Receiver(self._endpoint, self._native.receiver(stream))

    def events(self) -> "Receiver":
        """The events of each of its streams that has no receiver of its own."""
        return Receiver(self._endpoint, self._native.events())

    def add_stream(self, stream: Send | Receive) -> None:
        """Starts one more stream, without disturbing the others."""
        self._native.add_stream(stream)

    def take(self) -> None:
        """Takes control of the peer from whichever of its consoles has it, and waits until it has confirmed that.
        """
        self._native.take()

    def release(self) -> None:
        """Gives control of the peer up, and waits until it has confirmed that."""
        self._native.release()

    def close_stream(self, stream: str) -> None:
        """Closes one stream. That takes at most its deadline and half a second."""
        self._native.close_stream(stream)

    def close(self) -> None:
        """Closes each stream, and then the connection."""
        self._native.close()

    def stats(self) -> PeerStats:
        """Its counters and estimates."""
        fields = self._native.stats()
        paths = {name: PathStats(**it) for name, it in fields.pop("paths").items()}
        streams = {name: StreamStats(**it) for name, it in fields.pop("streams").items()}
        return PeerStats(paths=paths, streams=streams, **fields)

    def __repr__(self) -> str:
        return f"<hawser.Peer {self.name}>"


class Sent(NamedTuple):
    """What the receiver will know a message as, whether it is delivered or lost."""

    epoch: int
    seq: int


class Sender:
    """Sends a stream's messages. Threads and tasks may share it."""

    def __init__(self, endpoint: Endpoint, native: _native.Sender) -> None:
        self._endpoint, self._native = endpoint, native

    def send(self, data: bytes | bytearray | memoryview, *, age: float = 0.0) -> Sent:
        """Sends a message, or raises `SendError` or `Closed`. It never blocks.

        The deadline runs from `age` seconds before this call.
        """
        return Sent(*self._native.send(bytes(data) if isinstance(data, memoryview) else data, age))

    def wait_for_epoch(self, timeout: float | None = None) -> int:
        """Waits until messages can be sent. After `timeout` seconds, it raises what `send` would."""
        until = _until(timeout)
        while True:
            try:
                return self._native.wait_for_epoch(min(_left(until), _LONGEST_NATIVE_WAIT))
            except NoEpoch:
                if _left(until) == 0:
                    raise

    async def wait_for_epoch_async(self) -> int:
        """The same in a task. For a timeout, use `asyncio.timeout`."""
        while True:
            try:
                return self._native.wait_for_epoch(0)
            except NoEpoch:
                await asyncio.sleep(_LONGEST_NATIVE_WAIT / 5)

    def target_rate(self) -> int | None:
        """The `bits_per_second` of this epoch's latest `TargetRate`. Ask before each frame."""
        return self._native.target_rate()

    def events(self) -> "Receiver":
        """This stream's events, such as `Shed`. There is one such receiver at a time."""
        return Receiver(self._endpoint, self._native.events())


class Receiver:
    """Yields events, with `for` or `async for`. It is for one thread or task at a time.

    The clock is read just before a message is returned, and again when the next event is asked for. If the
    message's time has passed by then, that event is `Late`. A program that will not ask again at once
    calls `release` when it is done with the message.
    """

    def __init__(self, endpoint: Endpoint, native: _native.Queue) -> None:
        self._endpoint, self._native = endpoint, native

    def try_recv(self) -> Event | None:
        """The next event, if one is waiting. It raises `Closed` if none will ever come."""
        found = self._native.try_recv()
        if found is None:
            return None
        kind: type[Event] = getattr(_events, found[0])
        return kind(**found[1])

    def recv(self, timeout: float | None = None) -> Event:
        """Waits for the next event. It raises `TimeoutError` after `timeout` seconds, or `Closed`."""
        until = _until(timeout)
        while (event := self.try_recv()) is None:
            left = _left(until)
            if left == 0:
                raise TimeoutError("no event came")
            poller = select.poll()
            poller.register(self, select.POLLIN)
            poller.poll(min(left, 3600) * 1000)
        return event

    async def recv_async(self) -> Event:
        """Waits for the next event in a task. Cancelling this loses nothing."""
        # A stream that always has something must not starve the other tasks. The last message is released
        # first, since the program is done with it.
        self.release()
        await asyncio.sleep(0)
        loop = asyncio.get_running_loop()
        while (event := self.try_recv()) is None:
            readable, descriptor = asyncio.Event(), self.fileno()
            loop.add_reader(descriptor, readable.set)
            try:
                await readable.wait()
            finally:
                loop.remove_reader(descriptor)
        return event

    def release(self) -> None:
        """Says that the program is done with the last message."""
        self._native.release()

    def checked(self, epoch: int) -> int:
        """The number up to which this epoch is checked for hidden pauses of this host.

        Each earlier message was on time when it was returned, or its `Late` has been returned. A later one is in doubt.
        """
        return self._native.checked(epoch)

    def fileno(self) -> int:
        """A descriptor for your own loop. When it is readable, call `try_recv` until that gives `None`."""
        return self._native.fileno()

    def close(self) -> None:
        """Gives the events to the next wider receiver. The streams go on.

        This does not wake a thread or a task that waits in it. Closing the stream or the endpoint does.
        """
        self._native.close()

    def __iter__(self) -> Iterator[Event]:
        try:
            while True:
                yield self.recv()
        except Closed:
            return
        finally:
            self.release()

    async def __aiter__(self) -> AsyncIterator[Event]:
        try:
            while True:
                yield await self.recv_async()
        except Closed:
            return


def _until(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


def _left(until: float) -> float:
    return max(0.0, until - time.monotonic())

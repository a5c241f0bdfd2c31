"""What a stream tells its program. Later versions may add events, and fields to them."""

from dataclasses import dataclass, field

from . import _native


@dataclass(frozen=True, kw_only=True, slots=True)
class Event:
    """The base of every event.

    At a receiver, the messages and losses of an epoch cover every number exactly once. They come in
    ascending order, unless the stream is unordered.
    """

    peer: str
    stream: str


@dataclass(frozen=True, kw_only=True, slots=True)
class Message(Event):
    """At a receiver: a message, intact and in time."""

    data: bytes
    epoch: int
    seq: int
    age: float
    """An upper limit on how long before its return it was sent, in seconds."""
    valid_until_ns: int
    """Until `time.monotonic_ns()` reaches this, it is provably within its deadline, unless the host is suspended."""
    _expiry: int = field(default=0, repr=False, compare=False)

    def has_expired(self) -> bool:
        """Whether it may be late by now, also if the host was suspended. Ask just before an act that must not be late."""
        return _native.has_expired(self._expiry)


@dataclass(frozen=True, kw_only=True, slots=True)
class Lost(Event):
    """At a receiver: these missed their deadline, on the way or waiting to be read here."""

    numbers: range


@dataclass(frozen=True, kw_only=True, slots=True)
class LostAmong(Event):
    """As `Lost`, in an unordered stream of which over a thousand separate losses were left unread."""

    among: range
    count: int


@dataclass(frozen=True, kw_only=True, slots=True)
class LostAfterEnd(Event):
    """At a receiver: the last messages of an earlier epoch, which ended while the sender was not heard."""

    epoch: int
    numbers: range


@dataclass(frozen=True, kw_only=True, slots=True)
class Late(Event):
    """At a receiver: these had passed their deadline when the program was done with them."""

    epoch: int
    numbers: range


@dataclass(frozen=True, kw_only=True, slots=True)
class Shed(Event):
    """At a sender: `count` of these were never sent, since no path had room. Send less."""

    among: range
    count: int


@dataclass(frozen=True, kw_only=True, slots=True)
class TargetRate(Event):
    """At a sender: what to send from now on, as for a video encoder."""

    bits_per_second: int
    """The most to send, counting only the bytes of messages."""
    largest_burst: int
    """The most bytes to send at once, such as a keyframe."""
    survives_a_cut: bool
    """At that rate the stream keeps its deadline even if one more path is cut."""
    missed: float
    """The share of about the last second's messages that the receiver reported as lost."""


@dataclass(frozen=True, kw_only=True, slots=True)
class NewEpoch(Event):
    """Numbers start from zero, and no message of an earlier epoch follows."""

    epoch: int


@dataclass(frozen=True, kw_only=True, slots=True)
class EpochEnded(Event):
    """If `clean`, the sender closed the stream before number `next`. Otherwise the rest is unknown.

    At a sender, the receiver never confirmed the messages from number `confirmed` on.
    """

    epoch: int
    next: int
    confirmed: int
    clean: bool


@dataclass(frozen=True, kw_only=True, slots=True)
class Refused(Event):
    """At a sender: the peer has no receive stream of this name, so far."""


@dataclass(frozen=True, kw_only=True, slots=True)
class LinkDown(Event):
    """The peer is not heard on any path. Losses are numbered when it is."""


@dataclass(frozen=True, kw_only=True, slots=True)
class LinkUp(Event):
    """The peer is heard again."""


@dataclass(frozen=True, kw_only=True, slots=True)
class Controller(Event):
    """This console is now in control of the responder, or none is."""

    console: str | None
    is_this_end: bool


@dataclass(frozen=True, kw_only=True, slots=True)
class Alarm(Event):
    """An operator should read `text`. Each of the peer's streams gets it."""

    name: str
    path: str | None
    text: str


@dataclass(frozen=True, kw_only=True, slots=True)
class Skipped(Event):
    """Over a thousand events were left unread, and this many were dropped."""

    count: int


@dataclass(frozen=True, kw_only=True, slots=True)
class StreamClosed(Event):
    """This end of the stream has been closed."""

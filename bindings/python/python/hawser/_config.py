"""Paths, streams and consoles. The fields are the keys of docs/configuration.md, and `None` is a key's default.

Every time is in seconds.
"""

from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Literal


@dataclass(frozen=True)
class Path:
    """One way to a peer. Give exactly one of `connect`, `listen`, and `relays` with `token`."""

    name: str
    _: KW_ONLY
    connect: str | None = None
    """The "host:port" at which the peer listens."""
    listen: str | None = None
    """The "address:port" to which the peer connects."""
    relays: Sequence[str] = ()
    """Each is "host:port". Both ends list the same."""
    token: str | None = field(default=None, repr=False)
    rate: int | None = None
    """The most that this end may send on it, in bits per second."""
    mtu: int | None = None
    min_delay: float | None = None
    min_delay_back: float | None = None
    metered: bool = False
    """Its bytes cost money, so it carries only what the promise needs."""
    bind: str | None = None
    interface: str | None = None
    shared_interface: bool = False
    dscp: int | None = None
    ecn: bool = True


@dataclass(frozen=True)
class Send:
    """A stream to the peer, which must have a `Receive` of this name."""

    name: str
    _: KW_ONLY
    deadline: float | None = None
    """From send to delivery. The default is 0.06. If the ends differ, the shorter holds."""
    priority: Literal["high", "normal", "low"] = "normal"
    policy: Literal["proportional", "copies", "lean"] | None = None
    target_miss: float | None = None
    budget: float | None = None
    hop_receipts: bool | None = None
    """False makes all repairs blind."""


@dataclass(frozen=True)
class Receive:
    """A stream from the peer, which must have a `Send` of this name."""

    name: str
    _: KW_ONLY
    deadline: float | None = None
    unordered: bool = False
    """Hand over each message as soon as it has arrived."""
    steady_latency: float | None = None
    """Hold each message until it is this old, as a jitter buffer does."""


@dataclass(frozen=True)
class Console:
    """One that may control a responder. Every end lists them alike; see docs/handover.md."""

    name: str
    public_key: str
    number: int | None = None
    """0 to 7, as in its tokens. By default it is its place in the list."""

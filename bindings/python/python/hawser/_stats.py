"""Counters and estimates. Counters continue across epochs, and every time is in seconds."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class PathStats:
    """The state of one path."""

    works: bool
    obstacle: str | None
    """Why it does not work, such as "no_contact". docs/monitoring.md explains the names."""
    delay: float
    loss: float
    """The share of this end's recent packets that it lost, before FEC."""
    rate: int
    """What its congestion controller lets this end send, in bits per second."""
    bytes_sent: int
    bytes_received: int
    metered: bool
    """Whether either end has said that its bytes cost money."""


@dataclass(frozen=True, kw_only=True)
class StreamStats:
    """The counters of this end of one stream. Those of the other direction are zero."""

    sent: int
    shed: int
    """Those of `sent` for which no path had room."""
    failed: int
    """Sends that raised `SendError`."""
    received: int
    repaired: int
    """Those of `received` that FEC recovered."""
    expired: int
    """Those of `received` that became losses, because the program did not read them in time."""
    late: int
    lost: int
    """Messages that did not arrive in time."""


@dataclass(frozen=True, kw_only=True)
class PeerStats:
    """The state of the connection to one peer."""

    connected: bool
    link_up: bool
    survives_a_cut: bool
    clock_uncertainty: float | None
    """How much a message's age may be overestimated, once that is known."""
    paths: dict[str, PathStats]
    streams: dict[str, StreamStats]

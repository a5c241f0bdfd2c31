"""Ordered, low-delay streams over several lossy paths.

Every message is handed over intact, in order and within its deadline, or is reported lost by number.
Start with `Endpoint`. docs/python.md is the guide.
"""

from ._config import Console, Path, Receive, Send
from ._errors import (
    Closed,
    ConfigError,
    ConfigWarning,
    Error,
    NoEpoch,
    SendError,
    StreamRefused,
    TooFast,
    TooLong,
)
from ._events import (
    Alarm,
    Controller,
    EpochEnded,
    Event,
    Late,
    LinkDown,
    LinkUp,
    Lost,
    LostAfterEnd,
    LostAmong,
    Message,
    NewEpoch,
    Refused,
    Shed,
    Skipped,
    StreamClosed,
    TargetRate,
)
from ._handles import Endpoint, Peer, Receiver, Sender, Sent
from ._native import MAX_MESSAGE, generate_key, public_key
from ._stats import PathStats, PeerStats, StreamStats

__all__ = [
    "Alarm",
    "Closed",
    "ConfigError",
    "ConfigWarning",
    "Console",
    "Controller",
    "Endpoint",
    "EpochEnded",
    "Error",
    "Event",
    "Late",
    "LinkDown",
    "LinkUp",
    "Lost",
    "LostAfterEnd",
    "LostAmong",
    "MAX_MESSAGE",
    "Message",
    "NewEpoch",
    "NoEpoch",
    "Path",
    "PathStats",
    "Peer",
    "PeerStats",
    "Receive",
    "Receiver",
    "Refused",
    "Send",
    "SendError",
    "Sender",
    "Sent",
    "Shed",
    "Skipped",
    "StreamClosed",
    "StreamRefused",
    "StreamStats",
    "TargetRate",
    "TooFast",
    "TooLong",
    "generate_key",
    "public_key",
]

"""The package's exceptions and its warning."""


class Error(Exception):
    """The base of every error of Hawser's. Its text says what is wrong and what to do."""


class ConfigError(Error, ValueError):
    """A setting is wrong. The text names it."""


class Closed(Error):
    """The endpoint, the stream or the receiver has been closed."""


class SendError(Error):
    """A message was not taken. It got no number, and the receiver will not hear of it."""


class NoEpoch(SendError):
    """The peer has not answered yet, or has restarted. A new epoch comes by itself."""


class StreamRefused(NoEpoch):
    """The peer answered that it has no receive stream of this name. The sender goes on asking."""


class TooLong(SendError, ValueError):
    """The message is longer than `MAX_MESSAGE`."""


class TooFast(SendError):
    """A mebibyte is waiting for the endpoint's thread already."""


class ConfigWarning(UserWarning):
    """A setting was accepted, but an operator should look at it, as at a DNS name that is not found."""

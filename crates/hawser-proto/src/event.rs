//! What the ends tell their applications, and why a call or a datagram was refused.

use std::fmt;
use std::ops::Range;

use crate::{MAX_MESSAGE, Time};

/// A message's number within its epoch, from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seq(pub u64);

/// Names one handshake's worth of a stream. Both ends see the same value; values have no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Epoch(pub u64);

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What comes out of a receiver. Within an epoch, deliveries and losses cover every number exactly
/// once, ascending.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// A message, intact and in time.
    Delivered {
        /// Its number.
        seq: Seq,
        /// Its bytes.
        payload: &'a [u8],
        /// Until this time on the local monotonic clock, it is provably within its deadline.
        valid_until: Time,
    },
    /// These messages missed their deadline and will never be delivered.
    Lost(Range<Seq>),
    /// Something happened to the stream as a whole.
    Connection(ConnectionEvent),
}

/// What either end learns of the stream as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionEvent {
    /// Numbering starts from zero, and nothing of an earlier epoch follows. Unless an
    /// [`EpochEnded`](Self::EpochEnded) came first, what went before is unknown.
    NewEpoch(Epoch),
    /// The epoch is over.
    EpochEnded {
        /// Which.
        epoch: Epoch,
        /// At the receiver, every message before this number was delivered or reported lost. At the
        /// sender it is only how many were sent; what became of them is for the receiver to say.
        next: Seq,
        /// The sender closed the epoch and sent nothing from `next` on. Otherwise the fate of the
        /// rest is unknown.
        clean: bool,
    },
    /// The other end is not heard on any path. The epoch goes on, and losses are numbered later.
    LinkDown,
    /// The other end is heard again.
    LinkUp,
    /// Something that an operator should look at.
    Alarm(Alarm),
}

/// Something that an operator should look at. Paths are given by their place in the configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    /// The samples contradict a path's least delay, which is no longer used.
    #[error("path {path} is quicker than its min_delay, which is now ignored; lower it")]
    MinDelayContradicted {
        /// Which path.
        path: usize,
    },
    /// The samples contradict the claim of synchronised clocks, which is no longer used.
    #[error("the clocks are not as well synchronised as clock_error claims; it is now ignored")]
    ClockClaimContradicted,
    /// The samples contradict one another, so a clock has broken the drift limit.
    #[error("a monotonic clock jumped or ran over 200 ppm off; limit the time daemon's slew rate")]
    DriftExceeded,
    /// A path's recoded datagrams were proved false, and are ignored for a while.
    #[error("the relay on path {path} has sent false equations, and is shut out")]
    RelayShutOut {
        /// Which path.
        path: usize,
    },
    /// The receiver is taken by another sender of the same or a higher generation.
    #[error(
        "the receiver is taken by another sender; stop that one, or raise this one's generation"
    )]
    ReceiverTaken,
}

/// Why a message was not taken. It got no number, and the receiver will not hear of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The handshake has not finished, or the sender is closed.
    #[error("there is no epoch: the receiver has not answered")]
    NoEpoch,
    /// The message is longer than [`MAX_MESSAGE`].
    #[error("the message is longer than {MAX_MESSAGE} bytes")]
    TooLong,
}

/// Why a datagram was dropped. The driver counts these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum DropReason {
    /// It is not in the wire format.
    #[error("malformed")]
    Malformed,
    /// It is for a stream, path or hop that is not here.
    #[error("unknown_stream")]
    UnknownStream,
    /// Its hop's tag is wrong.
    #[error("forged")]
    Forged,
    /// It was seen before.
    #[error("replayed")]
    Replayed,
    /// Its hop's tag is right, but the other end did not write it.
    #[error("tampered")]
    Tampered,
    /// It belongs to another epoch, or to none.
    #[error("wrong_epoch")]
    WrongEpoch,
    /// It waited too long to be of use.
    #[error("stale")]
    Stale,
    /// Its pass has expired.
    #[error("expired_pass")]
    ExpiredPass,
    /// Its stream is over its rate.
    #[error("over_rate")]
    OverRate,
    /// It does not fit the next hop's MTU.
    #[error("over_mtu")]
    OverMtu,
    /// The other end has not joined this relay.
    #[error("no_peer")]
    NoPeer,
    /// The relay is full or draining, or another end holds the stream.
    #[error("no_room")]
    NoRoom,
}

impl DropReason {
    /// Every refusal, in the order of `refusal as usize`. `Display` gives its name for metrics.
    pub const ALL: [Self; 12] = [
        Self::Malformed,
        Self::UnknownStream,
        Self::Forged,
        Self::Replayed,
        Self::Tampered,
        Self::WrongEpoch,
        Self::Stale,
        Self::ExpiredPass,
        Self::OverRate,
        Self::OverMtu,
        Self::NoPeer,
        Self::NoRoom,
    ];
}

//! The basic value types and limits that every layer uses.

use std::fmt;

use crate::TimeDelta;

/// The most paths that a stream may have.
pub const MAX_PATHS: usize = 8;
/// The longest message, in bytes.
pub const MAX_MESSAGE: usize = 64 * 1024;
/// The MTUs that a path may have.
pub const MTU_RANGE: std::ops::RangeInclusive<u16> = 576..=9000;

/// Identifies a stream among all those that share a relay or an endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u32);

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The two ends of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// The end that sends the messages.
    Sender,
    /// The end that receives them.
    Receiver,
}

impl Role {
    /// The other end.
    pub fn peer(self) -> Self {
        match self {
            Self::Sender => Self::Receiver,
            Self::Receiver => Self::Sender,
        }
    }
}

/// A rate in bits per second, including IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rate(pub u64);

impl Rate {
    pub(crate) fn scaled(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }

    /// How long `bytes` take to send at this rate.
    pub(crate) fn time_for(self, bytes: usize) -> TimeDelta {
        TimeDelta::from_secs(8 * bytes as u64) / self.0.max(1)
    }
}

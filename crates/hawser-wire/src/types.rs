//! The basic value types and limits that every layer uses.

use std::fmt;

use crate::TimeDelta;

/// The most paths that a connection may have.
pub const MAX_PATHS: usize = 8;
/// The most streams that a connection may have in each direction.
pub const MAX_STREAMS: usize = 32;
/// The longest message, in bytes.
pub const MAX_MESSAGE: usize = 64 * 1024;
/// The MTUs that a path may have.
pub const MTU_RANGE: std::ops::RangeInclusive<u16> = 576..=9000;

/// Identifies a connection among all those that share a relay or an endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u32);

impl ConnectionId {
    /// The ids from this on are those of direct drives.
    pub const FIRST_DRIVE: Self = Self(0xffe0_0000);

    /// Whether it is that of a direct drive.
    pub fn is_drive(self) -> bool {
        self >= Self::FIRST_DRIVE
    }

    /// The id of a crane's direct drive under this grant. The drives of one crane are one group. Only an id under 65,536
    /// has any.
    pub fn drive(self, grant: u64) -> Option<Self> {
        let group = Group(Self::FIRST_DRIVE.group().0 + u32::from(u16::try_from(self.0).ok()?));
        Some(group.connection((grant % u64::from(Group::SIZE)) as u8))
    }

    /// The group that it belongs to.
    pub fn group(self) -> Group {
        Group(self.0 / Group::SIZE)
    }

    /// Its number in its group.
    #[doc(hidden)]
    pub fn member(self) -> u8 {
        (self.0 % Group::SIZE) as u8
    }
}

/// Connections with consecutive ids, which choose the same relays and threads so that they can share trunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group(pub u32);

impl Group {
    /// The ids in a group. `journal/decisions/trunks.md` has the reasons for this number.
    pub const SIZE: u32 = 32;

    #[doc(hidden)]
    pub fn connection(self, member: u8) -> ConnectionId {
        ConnectionId(self.0 * Self::SIZE + u32::from(member))
    }
}

/// Numbers the initiators that may control one responder, from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Console(u8);

impl Console {
    /// The only one, unless the responder lists several.
    pub const FIRST: Self = Self(0);
    /// How many a connection may have.
    pub const COUNT: u8 = 8;

    /// `None` unless the number is below [`COUNT`](Self::COUNT).
    pub const fn new(number: u8) -> Option<Self> {
        if number < Self::COUNT { Some(Self(number)) } else { None }
    }

    #[doc(hidden)]
    pub fn from_bits(bits: u8) -> Self {
        Self(bits % Self::COUNT)
    }

    /// Its number.
    pub fn number(self) -> u8 {
        self.0
    }
}

impl fmt::Display for ConnectionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A handle for one stream at one end. A connection never gives out the same handle twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(#[doc(hidden)] pub u64);

/// The two ends of a connection. Both send and receive streams in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// The end that starts the handshake, and chooses each path's relay.
    Initiator,
    /// The other end.
    Responder,
}

impl Role {
    /// The other end.
    pub fn peer(self) -> Self {
        match self {
            Self::Initiator => Self::Responder,
            Self::Responder => Self::Initiator,
        }
    }
}

/// A rate in bits per second, including IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rate(pub u64);

impl Rate {
    #[doc(hidden)]
    pub fn scaled(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }

    /// How long `bytes` take to send at this rate.
    #[doc(hidden)]
    pub fn time_for(self, bytes: usize) -> TimeDelta {
        TimeDelta::from_secs(8 * bytes as u64) / self.0.max(1)
    }
}

/// A message's number within its epoch, from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seq(pub u64);

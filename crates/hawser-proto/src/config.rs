//! What an operator tells the protocol. Everything else is measured or derived.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use crate::{PoolSecret, PrivateKey, PublicKey, TimeDelta, Token};

/// The most paths that a stream may have.
pub const MAX_PATHS: usize = 8;
/// The longest message, in bytes.
pub const MAX_MESSAGE: usize = 64 * 1024;
/// The MTUs that a path may have.
pub const MTU_RANGE: std::ops::RangeInclusive<u16> = 576..=9000;

/// Names a stream among all those that share a relay or an endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u32);

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Which end of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// The end that messages come from.
    Sender,
    /// The end that they go to.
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

/// Bits a second, counting IP and UDP headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rate(pub u64);

/// One end of one stream.
#[derive(Clone, Debug, PartialEq)]
pub struct StreamConfig {
    /// The same at both ends.
    pub id: StreamId,
    /// This end's key.
    pub key: PrivateKey,
    /// The other end's.
    pub peer: PublicKey,
    /// From send to hand-over. If the ends differ, the shorter holds.
    pub deadline: TimeDelta,
    /// An end with a higher generation takes the stream over from one with a lower.
    pub generation: u32,
    /// The operator's claim that this host's wall clock is within this much of true time. It is
    /// used only if both ends make it.
    pub clock_error: Option<TimeDelta>,
    /// One to [`MAX_PATHS`], in the same order at both ends.
    pub paths: Vec<PathConfig>,
}

impl StreamConfig {
    pub(crate) fn assert_valid(&self) {
        assert!((1..=MAX_PATHS).contains(&self.paths.len()), "a stream has 1 to {MAX_PATHS} paths");
        assert!(
            self.paths.iter().all(|path| MTU_RANGE.contains(&path.mtu)),
            "an MTU is out of range"
        );
    }
}

/// One path, as one end sees it.
#[derive(Clone, Debug, PartialEq)]
pub struct PathConfig {
    /// What this stream may send on this end's hop.
    pub rate: Rate,
    /// The MTU of this end's hop, within [`MTU_RANGE`].
    pub mtu: u16,
    /// The operator's claim of the least time from sender to receiver; zero claims nothing.
    pub min_delay: TimeDelta,
    /// The same from receiver to sender. This is the one that tightens the clock bound.
    pub min_delay_back: TimeDelta,
    /// How this end reaches the other.
    pub route: Route,
}

/// How one end of a path reaches the other.
#[derive(Clone, Debug, PartialEq)]
pub enum Route {
    /// Through one of a pool of relays.
    Relays {
        /// The pool; both ends list the same relays, in any order.
        pool: Vec<RelayAddress>,
        /// Admits this end of this stream to any relay of the pool.
        pass: Token,
    },
    /// With no relay, to an end that listens at this address.
    Connect(SocketAddr),
    /// With no relay, from an end that connects.
    Listen,
}

/// One relay of a pool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayAddress {
    /// Orders the pool for each stream, so it is the same at both ends even if the address is not.
    pub name: String,
    /// Where this end reaches it.
    pub address: SocketAddr,
}

/// How a sender spends its paths.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Redundancy {
    /// What goes on which path.
    pub policy: Policy,
    /// The share of messages that may miss the deadline with one path cut, if the operator says.
    pub target_miss: Option<f64>,
    /// The most bytes on the wire for each byte of messages, if the operator says.
    pub budget: Option<f64>,
}

/// What goes on which path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Policy {
    /// Sources and repairs, spread over the paths in proportion to their rates.
    #[default]
    Proportional,
    /// Every source on every path, and no repairs: the yardstick.
    Copies,
    /// As little as possible on the slower paths while the quickest is healthy.
    Lean,
}

impl Policy {
    /// Every policy.
    pub const ALL: [Self; 3] = [Self::Proportional, Self::Copies, Self::Lean];

    /// Its name in configuration files and on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::Proportional => "proportional",
            Self::Copies => "copies",
            Self::Lean => "lean",
        }
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A name that is no [`Policy`]'s.
#[derive(Debug, thiserror::Error)]
#[error("unknown policy `{0}`; use one of: {names}", names = Policy::ALL.map(Policy::name).join(", "))]
pub struct UnknownPolicy(String);

impl FromStr for Policy {
    type Err = UnknownPolicy;

    fn from_str(name: &str) -> Result<Self, UnknownPolicy> {
        let known = Self::ALL.into_iter().find(|policy| policy.name() == name);
        known.ok_or_else(|| UnknownPolicy(name.to_owned()))
    }
}

/// A relay, or one thread's share of it.
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// A pass under any of these is good; there are two while the secret is being rotated.
    pub secrets: Vec<PoolSecret>,
    /// Beyond this many streams, new ones are refused.
    pub max_streams: usize,
    /// Beyond this sum of the senders' passes' rates, new streams are refused.
    pub max_rate: Option<Rate>,
    /// What the relay adds.
    pub recode: Recode,
}

/// What a relay adds to the datagrams that it forwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Recode {
    /// Recoded datagrams, at a rate fitted to the loss of the hop to the receiver.
    #[default]
    Fitted,
    /// Nothing.
    Off,
    /// In place of each source or repair, a fresh combination of the last `window`. This is the
    /// most work that a relay can be asked for, and is there for sizing one.
    All {
        /// How many datagrams each combination mixes.
        window: u16,
    },
}

//! The protocol's configuration. Everything else is measured or derived.

use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::str::FromStr;

use crate::{
    ConnectionId, Console, MAX_PATHS, MTU_RANGE, PoolSecret, PrivateKey, PublicKey, Rate, Role,
    TimeDelta, Token,
};

/// The keep-alive intervals that a connection may have.
pub const KEEP_ALIVE_RANGE: RangeInclusive<TimeDelta> =
    TimeDelta::from_millis(20)..=TimeDelta::from_secs(5);
/// With this keep-alive interval, an idle connection over three relay pools sends and receives 36
/// datagrams a second in all.
pub const DEFAULT_KEEP_ALIVE: TimeDelta = TimeDelta::from_millis(250);
/// The default instead, if any path has no relay. Only a relay can wake an idle end when its peer restarts.
/// Without one, that end must miss a keep-alive and then make five round trips within 500 ms.
pub const DIRECT_KEEP_ALIVE: TimeDelta = TimeDelta::from_millis(100);

/// The configuration of one end of one connection.
#[derive(Clone, Debug, PartialEq)]
pub struct ConnectionConfig {
    /// The connection's id, the same at both ends.
    pub id: ConnectionId,
    /// Which end this is.
    pub role: Role,
    /// This end's private key.
    pub key: PrivateKey,
    /// The other end's public key. A responder has one for each console that may control it.
    pub peers: Vec<PeerKey>,
    /// Present if the connection has consoles that hand it over to one another.
    pub handover: Option<Handover>,
    /// An end with a higher generation takes the connection over from an end with a lower one.
    pub generation: u32,
    /// The operator's claim that this host's wall clock is within this much of true time. It is
    /// used only if both ends make it.
    // Off by default: `PeerEntry::clock_error` says why, and when to turn it on. See
    // journal/clock-claims.md.
    pub clock_error: Option<TimeDelta>,
    /// The time between control packets while there is nothing to send, within [`KEEP_ALIVE_RANGE`].
    pub keep_alive: TimeDelta,
    /// One to [`MAX_PATHS`], in the same order at both ends.
    pub paths: Vec<PathConfig>,
}

/// The other end's public key, for the sessions between the responder and one console.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerKey {
    /// The console's number, which is also in its tokens. At a console, this is its own.
    pub console: Console,
    /// The console's key at the responder, and the responder's key at the console.
    pub key: PublicKey,
}

impl From<PublicKey> for PeerKey {
    fn from(key: PublicKey) -> Self {
        Self { console: Console::FIRST, key }
    }
}

/// How an end takes part in hand-overs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handover {
    /// At a console: it starts as a standby, and so does not ask for control until it is commanded to.
    // Off by default: `PeerEntry::standby` says why, and when to turn it on. See
    // journal/handover.md.
    pub standby: bool,
    /// At the responder: a standby gets control by itself once the controller has been silent for this long.
    // Off by default: `PeerEntry::takeover_after` says why, and when to turn it on. See
    // journal/handover.md.
    pub takeover_after: Option<TimeDelta>,
}

impl ConnectionConfig {
    pub(crate) fn assert_valid(&self) {
        let most = if self.role == Role::Responder { Console::COUNT.into() } else { 1 };
        assert!((1..=most).contains(&self.peers.len()), "this end has 1 to {most} peers");
        let paths = &self.paths;
        assert!((1..=MAX_PATHS).contains(&paths.len()), "a connection has 1 to {MAX_PATHS} paths");
        assert!(paths.iter().all(|path| MTU_RANGE.contains(&path.mtu)), "an MTU is out of range");
        assert!(KEEP_ALIVE_RANGE.contains(&self.keep_alive), "the keep-alive is out of range");
    }
}

/// The configuration of a stream that this end sends.
#[derive(Clone, Debug, PartialEq)]
pub struct SendConfig {
    /// The peer must receive a stream of the same name.
    pub name: String,
    /// The latency limit, from the application's send to delivery. If the ends differ, the shorter
    /// one applies.
    pub deadline: TimeDelta,
    /// What it gives way to when the paths are full.
    pub priority: Priority,
    /// How it is protected.
    pub redundancy: Redundancy,
}

/// The configuration of a stream that this end receives.
#[derive(Clone, Debug, PartialEq)]
pub struct RecvConfig {
    /// The peer must send a stream of the same name.
    pub name: String,
    /// The latency limit. See [`SendConfig::deadline`].
    pub deadline: TimeDelta,
    /// When a message that has arrived is handed over.
    pub delivery: Delivery,
}

/// When a receiver hands over a message that has arrived. In each mode, every number is delivered
/// in time or reported as lost, exactly once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Delivery {
    /// As soon as every earlier message has been delivered or reported as lost.
    #[default]
    Ordered,
    /// At once. Losses are still reported in ascending order, and no later than in an ordered stream.
    // A lost message then holds up no other. The gain was not measured. It is off by default,
    // because the promise is an ordered stream. Choose it if each message stands alone. See
    // journal/library.md.
    Unordered,
    /// In order, and not before the message has this age by the clock bound: a jitter buffer. A
    /// message that arrives later is still delivered until its deadline.
    // Through a cut of the fibre, the latency then varied by 0.16 ms at p99 in the simulator, or by
    // 0.5 to 0.9 with no `min_delay`, against 33 to 34 ms in order. It is off by default, because
    // every message waits that long. Choose it for an application that needs even spacing and has
    // no buffer of its own. See journal/library.md.
    Steady(TimeDelta),
}

/// The order in which streams are served. It is strict: a stream gets only the capacity that the
/// higher ones and their redundancy leave. Only light streams may overtake a heavy one, with up to a
/// tenth of a path. Streams of one priority share evenly, and a much shorter deadline goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// For commands and status. A small stream is also repeated on every path, whatever its budget.
    High,
    /// For video, and the default.
    #[default]
    Normal,
    /// For bulk data.
    Low,
}

impl Priority {
    /// Every priority, highest first.
    pub const ALL: [Self; 3] = [Self::High, Self::Normal, Self::Low];

    /// Whether it is `from` or lower.
    pub(crate) fn is_from(self, from: Option<Self>) -> bool {
        from.is_some_and(|from| self >= from)
    }

    /// Its name in configuration files.
    pub fn name(self) -> &'static str {
        match self {
            Self::High => "high",
            Self::Normal => "normal",
            Self::Low => "low",
        }
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A name that is not a [`Priority`].
#[derive(Debug, thiserror::Error)]
#[error("unknown priority `{0}`; use one of: {names}", names = Priority::ALL.map(Priority::name).join(", "))]
pub struct UnknownPriority(String);

impl FromStr for Priority {
    type Err = UnknownPriority;

    fn from_str(name: &str) -> Result<Self, UnknownPriority> {
        let known = Self::ALL.into_iter().find(|priority| priority.name() == name);
        known.ok_or_else(|| UnknownPriority(name.to_owned()))
    }
}

/// The configuration of one path at one end.
#[derive(Clone, Debug, PartialEq)]
pub struct PathConfig {
    /// The most that this connection may send on this end's hop.
    pub rate: Rate,
    /// The MTU of this end's hop, within [`MTU_RANGE`].
    pub mtu: u16,
    /// The operator's claim of the minimum one-way delay from initiator to responder. Zero means no
    /// claim.
    // Off by default: `PathEntry::min_delay` says why, and when to turn it on. See
    // journal/clock-claims.md.
    pub min_delay: TimeDelta,
    /// The same from responder to initiator.
    pub min_delay_back: TimeDelta,
    /// How this end reaches the other.
    pub route: Route,
}

impl PathConfig {
    /// The claimed minimum delay of what the end with this role sends.
    pub fn min_delay_from(&self, role: Role) -> TimeDelta {
        match role {
            Role::Initiator => self.min_delay,
            Role::Responder => self.min_delay_back,
        }
    }
}

/// How one end of a path reaches the other.
#[derive(Clone, Debug, PartialEq)]
pub enum Route {
    /// Through one of a pool of relays.
    Relays {
        /// The pool; both ends list the same relays, in any order.
        pool: Vec<RelayAddress>,
        /// Admits this end of this connection to any relay of the pool.
        token: Token,
    },
    /// With no relay: connect to the other end, which listens at this address.
    Connect(SocketAddr),
    /// With no relay: wait for the other end to connect.
    Listen,
}

/// One relay of a pool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayAddress {
    /// The relay's name. It determines the pool's order, so it must be the same at both ends, even
    /// if the address differs.
    pub name: String,
    /// The address at which this end reaches the relay.
    pub address: SocketAddr,
}

/// How much redundancy a sender adds, and on which paths.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Redundancy {
    /// The scheduling policy. By default it [follows the deadline](Policy::for_deadline).
    pub policy: Option<Policy>,
    /// The fraction of messages that may miss the deadline with one path cut.
    // Off by default: `SendEntry::target_miss` says why, and when to turn it on. See
    // journal/redundancy-that-sets-itself.md.
    pub target_miss: Option<f64>,
    /// The overhead budget: the most bytes on the wire for each byte of messages.
    // Off by default: `SendEntry::budget` says why, and when to turn it on. See
    // journal/redundancy-that-sets-itself.md.
    pub budget: Option<f64>,
}

/// How the sender spreads source and repair symbols over the paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    /// Sources and repairs, spread over the paths in proportion to their rates.
    Proportional,
    /// A copy of every source on every path, with no FEC. It is the baseline for comparisons.
    // It needs no decoding, and misses less on a few networks. It is off by default, because it
    // mostly misses far more for as many bytes. Turn it on to compare, or where `hawser sim` shows
    // that it does better. See journal/worse-than-copies.md.
    Copies,
    /// As little as possible on the slower paths while the fastest path is healthy.
    // With all paths up, it sent 1.21 bytes for each byte in the simulator, against 2.81. It is off
    // by default under a deadline of 250 ms, because a cut must then be noticed and made good in
    // time: ten cuts cost 0.012%, against 0.009%. Turn it on where bytes on the slower paths are
    // dear. See journal/redundancy-that-sets-itself.md.
    Lean,
}

impl Policy {
    /// Every policy.
    pub const ALL: [Self; 3] = [Self::Proportional, Self::Copies, Self::Lean];

    /// The default for a stream with this deadline. From 250 ms on there is time to notice a cut and to
    /// send again on another path, so the stream need not pay for that beforehand.
    pub fn for_deadline(deadline: TimeDelta) -> Self {
        const TIME_TO_REACT: TimeDelta = TimeDelta::from_millis(250);
        if deadline >= TIME_TO_REACT { Self::Lean } else { Self::Proportional }
    }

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

/// A name that is not a [`Policy`].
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

/// The configuration of a relay, or of one of its threads.
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// A token issued under any of these is valid. There are two during a rotation of the secret.
    pub secrets: Vec<PoolSecret>,
    /// Beyond this many connections, new ones are refused.
    pub max_connections: usize,
    /// New connections are refused beyond this sum of the rates in their tokens.
    pub max_rate: Option<Rate>,
    /// The recoding mode.
    pub recode: Recode,
}

/// What a relay adds to the packets that it forwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Recode {
    /// Recoded packets, at a rate that follows the loss on the hop to the receiver.
    #[default]
    Fitted,
    /// Nothing: the relay only forwards.
    // It saves the relay's time for recoding; the gain is not recorded. It is not the default,
    // because behind a thin first hop 106 to 130 messages of 960,000 were then missed, against 0 to
    // 21. Choose it to compare, or if every sender's own hop has room. See
    // journal/code-variants.md.
    Off,
    /// Replaces each source or repair by a new combination of the last `window` packets. This is
    /// the heaviest load for a relay, and is meant for capacity planning.
    // It gains a stream nothing that was measured. It is off by default, because it takes 2 to 18
    // cores for 500,000 packets a second, and leaves the receiver nothing to check before decoding.
    // It also makes its path seem lossy. Turn it on only to size a relay. See
    // journal/code-variants.md and journal/bug-T33-recode-all-looks-like-loss.md.
    All {
        /// The number of packets in each combination.
        window: u16,
    },
}

/// The longest message that travels in one packet if `mtu` is the least of the paths' MTUs. A longer one
/// is split, and needs all of its parts.
pub fn longest_unsplit_message(mtu: u16) -> usize {
    use crate::wire::symbol::{OVERHEAD, Piece};
    crate::handshake::max_symbol(mtu.into()) - OVERHEAD - Piece::OVERHEAD
}

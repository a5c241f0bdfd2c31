//! The protocol's configuration. Everything else is measured or derived.

use hawser_schedule::Redundancy;
use hawser_trunk::PathConfig;
use hawser_wire::format::handshake::{Offer, PathOffer};
use hawser_wire::format::packet::max_symbol;
use hawser_wire::format::symbol::{self, Piece};
use hawser_wire::{
    ConnectionId, Console, KEEP_ALIVE_RANGE, MAX_PATHS, MTU_RANGE, Priority, PrivateKey, PublicKey,
    Role, TimeDelta,
};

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
    // journal/decisions/clock-claims.md.
    pub clock_error: Option<TimeDelta>,
    /// The time between control packets while there is nothing to send, within [`KEEP_ALIVE_RANGE`].
    pub keep_alive: TimeDelta,
    /// Among streams of one priority, an overloaded thread gives up those of the least important connection first.
    pub importance: i16,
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

/// The keys that a handshake may use besides those of a [`ConnectionConfig`], while keys are rotated.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SecondKeys {
    /// This end's.
    pub own: Option<PrivateKey>,
    /// The other end's, at most one for each console.
    pub peers: Vec<PeerKey>,
}

/// How an end takes part in hand-overs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handover {
    /// At a console: a crane that waits for a take is left to another console.
    pub standby: bool,
    /// At a console that is no standby: it takes a crane that has booted, with no command.
    // Off by default: `PeerEntry::take_waiting` says why, and when to turn it on.
    pub take_waiting: bool,
    /// At the responder: a standby gets control by itself once the controller has been silent, or has missed its deadlines, for this long.
    // Off by default: `PeerEntry::takeover_after` says why, and when to turn it on. See
    // journal/decisions/handover.md.
    pub takeover_after: Option<TimeDelta>,
    /// At a console: it gets the crane with no command only while its [`Desk`](crate::Desk) has fewer.
    pub capacity: Option<u32>,
}

impl ConnectionConfig {
    /// What this end offers in a handshake.
    pub(crate) fn offer(&self) -> Offer {
        let paths = self.paths.iter().map(|&PathConfig { rate, mtu, metered, .. }| PathOffer {
            rate,
            mtu,
            metered,
        });
        Offer { clock_error: self.clock_error, paths: paths.collect() }
    }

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
    // journal/decisions/library.md.
    Unordered,
    /// In order, and not before the message has this age by the clock bound: a jitter buffer. A
    /// message that arrives later is still delivered until its deadline.
    // Through a cut of the fibre, the latency then varied by 0.16 ms at p99 in the simulator, or by
    // 0.5 to 0.9 with no `min_delay`, against 33 to 34 ms in order. It is off by default, because
    // every message waits that long. Choose it for an application that needs even spacing and has
    // no buffer of its own. See journal/decisions/library.md.
    Steady(TimeDelta),
}

/// The longest message that travels in one packet if `mtu` is the least of the paths' MTUs. A longer one
/// is split, and needs all of its parts.
pub fn longest_unsplit_message(mtu: u16) -> usize {
    max_symbol(mtu.into()) - symbol::OVERHEAD - Piece::OVERHEAD
}

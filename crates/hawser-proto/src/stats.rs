//! Counters and readings, for operators. Counters run on across epochs.

use std::net::SocketAddr;

use crate::{Delays, Epoch, TimeDelta};

/// What a sender has done and what it believes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SenderStats {
    /// The live epoch.
    pub epoch: Option<Epoch>,
    /// Messages that got a number.
    pub sent: u64,
    /// Those of them that were too old or too many to put on any path.
    pub shed: u64,
    /// The bytes of the messages.
    pub message_bytes: u64,
    /// Whether the working paths, less any one of them, are fit to keep the promise.
    pub survives_a_cut: bool,
    /// Each path, in the order of the configuration.
    pub paths: Vec<SenderPathStats>,
}

/// What a sender has put on one path, and what the receiver says of it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SenderPathStats {
    /// How it is doing.
    pub state: PathState,
    /// What keeps it from working, if this end can tell.
    pub obstacle: Option<Obstacle>,
    /// The relay or peer in use.
    pub next_hop: Option<SocketAddr>,
    /// Bytes of every kind, with IP and UDP headers.
    pub bytes: u64,
    /// Sources sent.
    pub sources: u64,
    /// Repairs sent.
    pub repairs: u64,
    /// The recent share lost, before repair.
    pub loss: f64,
    /// The recent mean number of datagrams lost in a row.
    pub burst: f64,
    /// The one-way delay, by the receiver's clock bound.
    pub delay: TimeDelta,
}

/// How a path is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PathState {
    /// It delivers in time.
    Working,
    /// It has just fallen silent. It is still used, but the others cover for it.
    Silent,
    /// It has been silent or too slow for long, and carries only probes.
    #[default]
    GivenUp,
}

/// What keeps a path from working, as far as one end can tell. The nearest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// Its pool is empty.
    NoAddress,
    /// No relay answers. One that refuses the pass is silent too.
    NoRelay,
    /// It has no relay, and the other end is not heard. One with the wrong keys is silent too.
    NoContact,
    /// Every relay that answers is full or draining.
    NoRoom,
    /// A relay answers, but the other end has not joined it for this stream and path.
    NoPeer,
    /// Another process holds this end's place.
    Taken,
    /// Sender: the receiver is there, but does not answer its hellos.
    NoWelcome,
    /// Receiver: hellos come, but are not under the keys that this end has.
    BadHello,
    /// Its delay, by the receiver's clock bound, leaves nothing of the deadline.
    TooSlow,
}

/// What a receiver has done and what it believes. Every number that it has accounted for is in
/// exactly one of `received`, `repaired` and `lost`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ReceiverStats {
    /// The live epoch.
    pub epoch: Option<Epoch>,
    /// Whether the sender is heard.
    pub link_up: bool,
    /// Messages delivered that came as sources.
    pub received: u64,
    /// Messages delivered that had to be decoded.
    pub repaired: u64,
    /// Messages reported lost.
    pub lost: u64,
    /// The bound on each delivered message's age.
    pub delays: Delays,
    /// How far the bound on a message's age may be above its true age.
    pub clock_uncertainty: Option<TimeDelta>,
    /// Whether the samples have contradicted a `min_delay` or a `clock_error`.
    pub clock_claim_dropped: bool,
    /// Each path, in the order of the configuration.
    pub paths: Vec<ReceiverPathStats>,
}

/// What has come over one path.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ReceiverPathStats {
    /// Whether the sender is heard over it.
    pub heard: bool,
    /// What keeps it from working, if this end can tell.
    pub obstacle: Option<Obstacle>,
    /// Whether its relay's recoded datagrams are being ignored.
    pub shut_out: bool,
    /// How often a relay of it has been shut out.
    pub shut_outs: u64,
    /// Bytes of every kind, with IP and UDP headers.
    pub bytes: u64,
    /// The sender's datagrams that came.
    pub arrived: u64,
    /// Those that did not.
    pub missing: u64,
    /// The runs in which they went missing.
    pub bursts: u64,
    /// The one-way delay, by the clock bound.
    pub delay: TimeDelta,
    /// Repairs and recoded datagrams that came.
    pub repairs: u64,
    /// Those of them that told the decoder something new.
    pub useful_repairs: u64,
    /// Those of them that mixed a symbol already past its deadline when they came.
    pub late_repairs: u64,
}

/// What a relay has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStats {
    /// Streams that hold a place now, as spares or in use.
    pub streams: usize,
    /// Those of them whose sender is using this relay.
    pub active_streams: usize,
    /// Whether it is asking them to move.
    pub draining: bool,
    /// Datagrams forwarded, either way.
    pub forwarded: u64,
    /// Recoded datagrams added.
    pub recoded: u64,
    /// Bytes of both, with IP and UDP headers.
    pub bytes: u64,
}

//! The Hawser protocol, without I/O. `docs/protocol.md` is the specification, and has a glossary.
//!
//! An [`Endpoint`] and a [`Relay`] are plain state machines. Sockets, threads, clocks
//! and entropy belong to their *driver*, so the services and the simulator run the same code.
//!
//! # Driving an endpoint
//!
//! An endpoint owns the [`Connection`]s of one thread. Its [`Driver`] runs it in *turns*:
//!
//! 1. Call `begin_turn`.
//! 2. Give it input: `handle_datagrams` for what the sockets hold, and `note_messages` and `feed_next` for messages.
//!    `note_readable`, `next_to_read` and `note_read` choose among the sockets.
//! 3. Call `serve`. It calls the driver back with events to take and datagrams to send.
//! 4. Sleep until there is more input, or until `next_wakeup`.
//!
//! `now` is a reading of the monotonic clock. It must be taken *after* the datagram was read from
//! its socket, and must never decrease: the clock bound depends on both. A late wake-up is safe,
//! but may cause more losses.
//!
//! # The layers, from the wire inwards
//!
//! | layer | between | proves |
//! | --- | --- | --- |
//! | trunk | one thread of an end, and its relay | the packet is from the holder of a token, and is not a replay |
//! | path | the two ends, over one path | the other end wrote the packet, for this path |
//! | symbol | the two ends, through any recoding | the messages, their numbers and their send time are the sender's |

#![forbid(unsafe_code)]

mod clock;
mod config;
mod connection;
mod crypto;
mod delays;
mod endpoint;
mod event;
mod event_queue;
mod fair_queue;
mod handover;
mod handshake;
mod hop;
mod interleaving;
mod keys;
mod outbox;
mod pacer;
mod protection;
mod relay;
mod relay_budgets;
mod replay;
mod stats;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod time;
mod types;
#[cfg(test)]
mod vectors;
mod wire;
mod work_budget;

pub use clock::{Correction, HandedOver, MAX_DRIFT_PPM};
pub use config::*;
pub use connection::{Connection, DELIVERY_MARGIN};
pub use delays::Delays;
pub use endpoint::{ConnectionHandle, Driver, Endpoint, Portion};
pub use event::*;
pub use handover::{ControlRecord, HandoverError, TAKE_ENDS_WITHIN};
pub use hawser_codec::Work;
pub use keys::*;
pub use outbox::*;
pub use relay::{Backlog, Relay};
pub use stats::*;
pub use time::*;
pub use types::*;
pub use wire::handshake::{ControlState, Term};
pub use wire::hop::VERSION as PROTOCOL_VERSION;
pub use wire::token::TokenClaims;
pub use wire::{CONNECTION_ID_OFFSET, addressee};

use fair_queue::{FairQueue, SLICE};

/// Period of the one timer for control packets and retransmitted handshakes. While a connection is
/// idle, the timer has the keep-alive interval instead.
const TICK: TimeDelta = TimeDelta::from_millis(20);

/// Silence after which the peer is reported as down: five control packets.
const LINK_DOWN_AFTER: TimeDelta = TimeDelta::from_millis(100);

/// Silence after which another process of the same generation may replace an end. A restart may
/// take 500 ms, and this leaves most of that for the handshake.
const TAKEOVER_AFTER: TimeDelta = TimeDelta::from_millis(150);

/// The receiver stops waiting for a missing symbol this long before the next symbol's deadline, so
/// that a late wake-up does not lose that symbol too.
const GUARD: TimeDelta = TimeDelta::from_millis(2);

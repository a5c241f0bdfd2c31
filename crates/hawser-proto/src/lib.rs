//! The Hawser protocol, free of I/O. `docs/protocol.md` specifies it.
//!
//! A [`Sender`], a [`Relay`] and a [`Receiver`] are plain values. Sockets, threads, clocks and
//! entropy belong to whoever drives them, so the services and the simulator run the same code.
//!
//! # Driving an end
//!
//! 1. Feed it: `send` for messages, `handle_datagram` for what the sockets bring.
//! 2. Call `poll_transmit` once, and send what it left in the [`Outbox`].
//! 3. Call `poll_event` until it has no more.
//! 4. Sleep until there is more input, or until `next_wakeup`.
//!
//! `now` is a reading of the monotonic clock, taken *after* the datagram was read from its socket,
//! and it never goes back. The clock bound rests on that. Waking late is safe, only less effective.
//!
//! # The layers, from the wire inwards
//!
//! | layer | between | proves |
//! | --- | --- | --- |
//! | hop | an end and its relay | this datagram is from the holder of a pass, and is new |
//! | path | the two ends, over one path | the other end wrote it, for this path |
//! | symbol | the two ends, through any mixing | these are the messages, with their numbers and send time |

#![forbid(unsafe_code)]

mod clock;
mod config;
mod crypto;
mod delays;
mod event;
mod event_queue;
mod handshake;
mod hop;
#[cfg(feature = "insider")]
pub mod insider;
mod keys;
mod outbox;
mod pacer;
mod protection;
#[doc(hidden)]
#[allow(missing_docs, reason = "each variant of `Cargo` says what its fields are")]
pub mod puppet;
mod receiver;
mod relay;
mod replay;
mod sender;
mod stats;
mod time;
#[cfg(test)]
mod vectors;
mod wire;

pub use clock::MAX_DRIFT_PPM;
pub use config::*;
pub use delays::Delays;
pub use event::*;
pub use keys::*;
pub use outbox::*;
pub use receiver::{HANDOVER_MARGIN, Receiver};
pub use relay::{Envelope, Relay};
pub use sender::Sender;
pub use stats::*;
pub use time::*;
pub use wire::{STREAM_ID_OFFSET, addressee};

/// The beat of everything slow: heartbeats, reports, knocks and handshake retries. Sharing one beat
/// lets an idle stream wake once for all of them.
const TICK: TimeDelta = TimeDelta::from_millis(20);

/// An end that is not heard for this long is reported as down: five heartbeats or reports.
const LINK_DOWN_AFTER: TimeDelta = TimeDelta::from_millis(100);

/// An end that is not heard for this long may be replaced by another of the same generation. It
/// leaves most of the 500 ms that a restart may take for the handshake.
const TAKEOVER_AFTER: TimeDelta = TimeDelta::from_millis(150);

/// The receiver stops waiting for a missing symbol this long before the next one's deadline, so
/// that a late wake-up does not cost that one too.
const GUARD: TimeDelta = TimeDelta::from_millis(2);

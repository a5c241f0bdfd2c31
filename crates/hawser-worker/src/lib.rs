//! Shares one thread among many connections, without I/O: their turns, their timers and the control of
//! overload.
//!
//! An [`Endpoint`] is a plain state machine. Sockets, threads, clocks and entropy belong to its *driver*,
//! so the services and the simulator run the same code.
//!
//! # Driving an endpoint
//!
//! An endpoint owns the connections of one thread. Its [`Driver`] runs it in *turns*:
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

#![forbid(unsafe_code)]

mod endpoint;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

pub use endpoint::{ConnectionHandle, Driver, Endpoint, Portion};

//! Plays scenarios against Hawser and judges what comes of them.
//!
//! A [`Scenario`](scenario::Scenario) says what the consoles send and what the network does to it.
//! A driver offers its [`traffic`] to the senders, passes every datagram through a [`link`], and
//! shows a [`judge`] what the applications sent and got. The verdicts add up to a [`report`].
//! None of these parts does I/O or knows the protocol, so every driver is held to one standard.
//!
//! [`transport`] holds what a driver may tell the protocol. [`sim`] is the driver in virtual time,
//! and [`swarm`] gives it random scenarios. [`lab`] is the driver with real processes and sockets.
//! [`bench`](mod@bench) times a relay and the codec by themselves.

pub mod bench;
pub mod histogram;
pub mod judge;
pub mod lab;
pub mod link;
pub mod payload;
pub mod report;
pub mod scenario;
mod seed;
pub mod sim;
pub mod swarm;
pub mod time;
pub mod traffic;
pub mod transport;

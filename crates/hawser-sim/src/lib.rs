//! Plays scenarios against Hawser in virtual time, and checks the results. It opens no sockets.
//!
//! A [`Scenario`](scenario::Scenario) says what the applications send and what the network does to
//! it. A driver offers its [`traffic`] to the senders, passes every datagram through a [`link`],
//! and shows a [`checker`] what the applications sent and got. The verdicts add up to a [`report`].
//! None of these parts knows the protocol, so `hawser-lab`, the driver with real processes, uses
//! them too. [`transport`] holds what a driver may tell the protocol.
//!
//! [`run`] is the driver in virtual time. It puts the hosts into a [`world`]. The [`swarm`] gives
//! it random scenarios, and the [`adversary`] can take over its relays.

pub mod adversary;
pub mod checker;
pub mod command;
pub mod histogram;
pub mod link;
pub mod overload;
pub mod payload;
mod priority;
mod recovery;
pub mod report;
mod run;
pub mod scenario;
pub mod seed;
pub mod swarm;
pub mod time;
pub mod traffic;
pub mod transport;
pub mod world;

pub use self::run::{Outcome, run};

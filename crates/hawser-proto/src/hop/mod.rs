//! One hop of a path. An end *dials*; a relay, or an end that listens, keeps a *door* and gives
//! each caller a *seat*. They agree on a *session*, whose tags keep outsiders out of everything
//! further in.
//!
//! ```text
//! dialer                          door
//!   Knock: my pass's terms    ->        keeps nothing
//!                             <-  Challenge: a cookie for your address
//!   Join: the cookie          ->        gives a seat
//!                             <-  Status, in session
//! ```
//!
//! Whenever the far side falls silent, the dialer knocks again. That one rule deals with a relay
//! that restarted, an address that changed and a pass that was renewed.

mod client;
mod first_hop;
mod keys;
mod pool;
mod server;

pub use client::{Caller, HopClient};
pub use first_hop::FirstHop;
pub use keys::OVERHEAD;
pub use server::{Answer, HopServer, HopSession};

use crate::TimeDelta;

/// A dialer replaces its session this often, long before its keys are worn.
const RENEW_AFTER: TimeDelta = TimeDelta::from_secs(600);

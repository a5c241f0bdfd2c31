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

mod dialer;
mod door;
mod link;
mod pool;
mod session;

pub use dialer::{Caller, Dialer};
pub use door::{Answer, Door, Seat};
pub use link::Link;
pub use session::OVERHEAD;

use crate::Span;

/// A dialer replaces its session this often, long before its keys are worn.
const RENEW_AFTER: Span = Span::from_secs(600);

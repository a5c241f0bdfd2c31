//! The data plane: what one thread does for each packet, at an end or at a relay, without I/O.
//!
//! It cannot import `Connection`. Plans go in, and counters come out.

#![forbid(unsafe_code)]

pub mod fair_queue;
pub mod line;
pub mod receive;
#[allow(missing_docs)]
pub mod send;

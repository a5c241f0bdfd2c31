//! Tools for tests, fuzzers and benchmarks, behind the `testing` feature. A service needs none of
//! them.
//!
//! - [`TestEnd`] is a real end that a test drives by hand.
//! - [`TestPeer`] and [`TestHops`] hold real keys, and send any content with valid tags.
//! - [`LoadGenerator`] loads a relay without the cost of end-to-end encryption.

mod end;
mod load_generator;
mod parsers;
mod peer;

pub use end::*;
pub use load_generator::*;
pub use parsers::*;
pub use peer::*;

pub use crate::wire::FIRST_NUMBER;

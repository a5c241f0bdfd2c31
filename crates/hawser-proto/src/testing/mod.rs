//! Tools for tests, fuzzers and benchmarks, behind the `testing` feature. A service needs none of
//! them.
//!
//! - [`TestPeer`] and [`TestHops`] hold real keys, and send any content with valid tags.
//! - [`LoadGenerator`] loads a relay without the cost of end-to-end encryption.

mod example;
mod parsers;
mod peer;

pub use example::*;
pub use hawser_trunk::load_generator::*;
pub use hawser_wire::format::FIRST_NUMBER;
pub use parsers::*;
pub use peer::*;

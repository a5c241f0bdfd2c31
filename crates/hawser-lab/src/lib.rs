//! Runs Hawser as real processes with real sockets, and measures it.
//!
//! [`lab`] plays the scenarios of `hawser-sim`, with that crate's link model and checker.
//! [`bench`](mod@bench) times a relay and the codec by themselves.

pub mod bench;
mod json_lines;
pub mod lab;
mod process;

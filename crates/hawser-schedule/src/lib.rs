//! Decides how much of a stream goes on which path, and when. It sees no key, socket or thread.
//!
//! | module | answers |
//! | --- | --- |
//! | [`estimate`] | What are a path's delay, loss and delivery rate? May messages depend on it? |
//! | [`congestion`] | How fast may it send? |
//! | [`allocate`] | How many sources, copies and repairs of a stream does it carry? |
//! | [`hop_repair`] | Which symbols does a short, lossy hop repair, by its receipts? |
//! | [`interleaving`] | Which symbols go into each repair, and when? |
//! | [`lane`] | What is a stream's next packet on a path? |
//!
//! `Path` and `SendStream` in `hawser-proto` join these parts.

#![forbid(unsafe_code)]

mod policy;

// Only the protocol's own crates use these, so an item whose name says all needs no comment.
#[allow(missing_docs)]
pub mod allocate;
#[allow(missing_docs)]
pub mod congestion;
#[allow(missing_docs)]
pub mod estimate;
#[allow(missing_docs)]
pub mod hop_repair;
#[allow(missing_docs)]
pub mod interleaving;
#[allow(missing_docs)]
pub mod lane;

pub use estimate::PathState;
pub use policy::*;

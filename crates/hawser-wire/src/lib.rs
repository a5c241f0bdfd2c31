//! Hawser's bytes and keys, and the small types that all layers share. `docs/protocol.md` is the
//! specification.
//!
//! [`mod@format`] reads and writes packets, [`crypto`] protects them, and [`replay`] rejects copies.
//! Nothing here knows of a connection, a trunk or a thread.
//!
//! The types at the top level reach applications. The modules are for the protocol's other crates.

#![forbid(unsafe_code)]

mod drops;
mod keys;
mod outbox;
mod priority;
mod time;
mod timing;
mod types;

// Only the protocol's own crates use these, so an item whose name says all needs no comment.
#[allow(missing_docs)]
pub mod crypto;
#[allow(missing_docs)]
pub mod format;
#[allow(missing_docs)]
pub mod pacer;
#[allow(missing_docs)]
pub mod replay;
#[allow(missing_docs)]
pub mod work_budget;

pub use drops::*;
pub use format::count::{Count, Counted};
pub use format::earlier::EarlierEnd;
pub use format::handshake::CONTROL_VERSION;
pub use format::handshake::{ControlState, Term};
pub use format::hop::VERSION as PROTOCOL_VERSION;
pub use format::token::{DeskClaim, DriveClaims, TokenClaims};
pub use format::upstream::Upstream;
pub use format::{CONNECTION_ID_OFFSET, addressee};
#[doc(hidden)]
pub use hawser_codec::{Footprint, prefetch};
pub use keys::*;
pub use outbox::*;
pub use priority::*;
pub use time::*;
pub use timing::*;
pub use types::*;

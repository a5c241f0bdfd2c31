//! The hop layer: an authenticated session between an end and its relay.
//!
//! An end is the *client*. A relay, or an end that listens, is the *server*. The client proves that
//! it holds a token, and the server validates the client's address with a stateless cookie, as QUIC
//! does with Retry (RFC 9000, section 8.1.2). After that every packet carries a tag, so forged
//! packets never reach the inner layers.
//!
//! ```text
//! client                                 server
//!   Initial: token claims, nonce    ->        keeps no state
//!                                   <-  CookieReply: a cookie for the client's address
//!   InitialWithCookie               ->        creates the session
//!                                   <-  Status, under the session's keys
//! ```
//!
//! Whenever the server falls silent, the client sends an Initial again. That one rule covers a
//! relay restart, a NAT rebinding and a renewed token.

mod client;
mod first_hop;
mod keys;
mod pool;
mod server;

#[cfg(feature = "testing")]
pub use client::{ClientContext, HopClient};
pub use first_hop::FirstHop;
pub use pool::PathHealth;
pub use server::{Answer, HopServer, HopSession};

use crate::wire::hop::HopReport;
pub use crate::wire::hop::OVERHEAD;
use crate::{ConnectionConfig, LINK_DOWN_AFTER, PathConfig, TICK, TimeDelta};

/// A client replaces its session this often, long before its keys reach the usage limits of AES-GCM
/// (RFC 9001, section 6.6).
const RENEW_AFTER: TimeDelta = TimeDelta::from_secs(600);

impl HopReport {
    /// The report of an end that is awake and asks for no recoding.
    pub fn new(connection: &ConnectionConfig, path: &PathConfig, hears_peer: bool) -> Self {
        Self {
            generation: connection.generation,
            hears_peer,
            migrating: false,
            rate: path.rate,
            mtu: path.mtu,
            horizon: LINK_DOWN_AFTER,
            loss: 0.0,
            tick: TICK,
            recoding: Default::default(),
        }
    }
}

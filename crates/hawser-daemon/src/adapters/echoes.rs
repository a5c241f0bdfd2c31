//! Recognises what a gateway has itself sent to a multicast or broadcast address.
//!
//! The host gives a copy of that to each of its listeners. If a group is carried both ways, the copy would go back to
//! the peer, and from there round again for ever.

use std::cell::RefCell;
use std::net::SocketAddr;

use rustc_hash::FxHashMap;

use super::outlet::is_own;

thread_local! {
    /// The ports that send to groups, each with its peer's name. All gateways of a peer are on one thread.
    static PORTS: RefCell<FxHashMap<u16, String>> = RefCell::default();
}

/// A port from which one peer's messages go to a group, until this is dropped.
pub(super) struct GroupPort(u16);

impl GroupPort {
    /// Call it on the peer's worker.
    pub fn new(port: u16, peer: &str) -> Self {
        PORTS.with_borrow_mut(|ports| ports.insert(port, peer.to_owned()));
        Self(port)
    }
}

impl Drop for GroupPort {
    fn drop(&mut self) {
        PORTS.with_borrow_mut(|ports| ports.remove(&self.0));
    }
}

/// Whether a datagram from this address is a message of that peer's.
pub(super) fn is_echo(from: SocketAddr, peer: &str) -> bool {
    PORTS.with_borrow(|ports| ports.get(&from.port()).is_some_and(|it| it == peer)) && is_own(from)
}

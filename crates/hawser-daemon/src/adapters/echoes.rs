//! Recognises what a gateway has itself sent to a multicast or broadcast address.
//!
//! The host gives a copy of that to each of its listeners. If a group is carried both ways, the copy would go back to
//! the peer, and from there round again for ever.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::FxBuildHasher;

use super::outlet::is_own;

/// For each port that sends to a group, the [`mark`] of its peer. All threads share them, since a peer can move.
static PORTS: [AtomicU64; 1 << 16] = [const { AtomicU64::new(0) }; _];

/// A port from which one peer's messages go to a group, until this is dropped.
pub(super) struct GroupPort(&'static AtomicU64);

impl GroupPort {
    pub fn new(port: u16, peer: &str) -> Self {
        let place = &PORTS[usize::from(port)];
        place.store(mark(peer), Relaxed);
        Self(place)
    }
}

impl Drop for GroupPort {
    fn drop(&mut self) {
        self.0.store(0, Relaxed);
    }
}

/// Whether a datagram from this address is a message of that peer's.
pub(super) fn is_echo(from: SocketAddr, peer: &str) -> bool {
    let found = PORTS[usize::from(from.port())].load(Relaxed);
    found != 0 && found == mark(peer) && is_own(from)
}

/// It is never zero.
fn mark(peer: &str) -> u64 {
    FxBuildHasher.hash_one(peer).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_echo_is_known_on_the_thread_to_which_its_peer_has_moved() {
        let from = SocketAddr::from(([127, 0, 0, 1], 9));
        let port = std::thread::spawn(|| GroupPort::new(9, "crane")).join().unwrap();
        assert!(is_echo(from, "crane") && !is_echo(from, "other"));
        drop(port);
        assert!(!is_echo(from, "crane"));
    }
}

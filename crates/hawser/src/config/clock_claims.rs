//! Whether a file says enough about clocks and delays for a stream to survive a long cut.
//!
//! Without a claim, a receiver overestimates each message's age by the one-way delay of the fastest
//! return path. When that path is cut, the error grows by 0.2 ms a second up to the delay of the
//! next fastest, and the slower paths may then miss the deadline. See `docs/clocks.md`.

use hawser_proto::{Route, TimeDelta};

use super::error::{ConfigError, Table};
use super::file::{PathEntry, PeerEntry};
use super::settings::{PeerSettings, StreamSettings};
use crate::Direction;

/// A deadline this long has room for the return delay of any likely path. A geostationary
/// satellite takes 0.3 s each way.
const AMPLE_DEADLINE: TimeDelta = TimeDelta::from_secs(1);

impl PeerEntry {
    /// Whether the cut of one path could make the other paths useless, because the entry states
    /// neither its clocks' error nor the minimum delay of at least two paths.
    pub fn lacks_clock_claim(&self) -> bool {
        let mut streams = self.streams().unwrap_or_default();
        if !self.allowed.is_empty() {
            // A tunnel's classes are not in the entry, and each goes both ways.
            let both = [Direction::Send, Direction::Receive];
            streams.extend(both.map(|way| StreamSettings::new("tunnel", way)));
        }
        !self.claims_clock() && self.lacks_min_delays(&streams)
    }

    fn claims_clock(&self) -> bool {
        self.same_host || self.clock_error.is_some()
    }

    /// Whether a stream with a short deadline has fewer than two claims for its return direction.
    fn lacks_min_delays(&self, streams: &[StreamSettings]) -> bool {
        let lacks = |stream: &StreamSettings| {
            let returns_to_initiator = stream.direction.is_from_initiator(self.role);
            let has_claim = |path: &&PathEntry| {
                path.min_delay.is_some() || (returns_to_initiator && path.min_delay_back.is_some())
            };
            stream.deadline < AMPLE_DEADLINE && self.paths.iter().filter(has_claim).count() < 2
        };
        self.paths.len() > 1 && streams.iter().any(lacks)
    }
}

/// The warnings about the claims of `entry`, which has been resolved to `peer`.
pub(super) fn warnings(entry: &PeerEntry, peer: &PeerSettings) -> Vec<ConfigError> {
    const RISK: &str = "a long cut of the fastest path can make over 0.1% of messages miss the \
        deadline";
    const REMEDY: &str = "at both ends add each path's `min_delay` (its least one-way delay), or \
        `clock_error` if the clocks are synchronised; see docs/clocks.md";
    let (table, mut warnings) = (Table::of_peer(&peer.name), Vec::new());
    let lacks_min_delays = entry.lacks_min_delays(&peer.streams);
    if lacks_min_delays && !entry.claims_clock() {
        let message = format!("fewer than two paths have one, so {RISK}; {REMEDY}");
        warnings.push(table.error("path.min_delay", message));
    } else if peer.same_host && leaves_the_host(peer) {
        let mut message = "a path leaves this host. If the other end is on another, remove this \
            line at both ends"
            .to_owned();
        if lacks_min_delays {
            message += &format!(". Then {RISK}; {REMEDY}");
        }
        warnings.push(table.error("same_host", message));
    }
    for (index, socket) in peer.sockets.iter().enumerate() {
        let is_too_slow = |stream: &StreamSettings| {
            peer.min_delays(stream.direction).nth(index) >= Some(stream.deadline)
        };
        // A path that suits only the streams with longer deadlines is still of use.
        if !peer.streams.is_empty() && peer.streams.iter().all(is_too_slow) {
            let message = "this path cannot meet any deadline; remove it, or raise a deadline";
            warnings.push(table.entry("path", &socket.name).error("min_delay", message));
        }
    }
    warnings
}

/// Whether any path connects to, or listens at, an address other than loopback.
fn leaves_the_host(peer: &PeerSettings) -> bool {
    let is_outside = |address: std::net::SocketAddr| !address.ip().to_canonical().is_loopback();
    peer.config.paths.iter().zip(&peer.sockets).any(|(path, socket)| match &path.route {
        Route::Relays { pool, .. } => pool.iter().any(|relay| is_outside(relay.address)),
        &Route::Connect(address) => is_outside(address),
        // Port zero marks a path that is waiting for its name.
        Route::Listen => socket.bind.port() != 0 && is_outside(socket.bind),
    })
}

//! Whether a file says enough about clocks and delays for a stream to survive a long cut.
//!
//! Without a claim, a receiver overestimates each message's age by the one-way delay of the fastest
//! return path. When that path is cut, the error grows by 0.2 ms a second up to the delay of the
//! next fastest, and the slower paths may then miss the deadline. See `docs/clocks.md`.

use hawser_proto::{Route, TimeDelta};

use super::error::{ConfigError, Table};
use super::{DEFAULT_DEADLINE, StreamEntry, StreamSettings};

/// A deadline this long has room for the return delay of any likely path. A geostationary
/// satellite takes 0.3 s each way.
const AMPLE_DEADLINE: TimeDelta = TimeDelta::from_secs(1);

impl StreamEntry {
    /// Whether the cut of one path could make the other paths useless, because the entry states
    /// neither its clocks' error nor the minimum delay of at least two paths.
    pub fn lacks_clock_claim(&self) -> bool {
        !self.same_host && self.clock_error.is_none() && self.lacks_min_delays()
    }

    fn lacks_min_delays(&self) -> bool {
        let stated = self.paths.iter().filter_map(|path| path.min_delay_back.or(path.min_delay));
        self.paths.len() > 1
            && stated.count() < 2
            && self.deadline.unwrap_or(DEFAULT_DEADLINE) < AMPLE_DEADLINE
    }
}

/// The warnings about the claims of `entry`, which has been resolved to `stream`.
pub(super) fn warnings(entry: &StreamEntry, stream: &StreamSettings) -> Vec<ConfigError> {
    const RISK: &str = "a long cut of the fastest path can make over 0.1% of messages miss the \
        deadline";
    const REMEDY: &str = "at both ends add each path's `min_delay` (its least one-way delay), or \
        `clock_error` if the clocks are synchronised; see docs/clocks.md";
    let (table, mut warnings) = (Table::of_stream(&stream.name), Vec::new());
    if entry.lacks_clock_claim() {
        let message = format!("fewer than two paths have one, so {RISK}; {REMEDY}");
        warnings.push(table.error("path.min_delay", message));
    } else if stream.same_host && leaves_the_host(stream) {
        let mut message = "a path leaves this host. If the other end is on another, remove this \
            line at both ends"
            .to_owned();
        if entry.lacks_min_delays() {
            message += &format!(". Then {RISK}; {REMEDY}");
        }
        warnings.push(table.error("same_host", message));
    }
    for (path, socket) in stream.config.paths.iter().zip(&stream.sockets) {
        if path.min_delay >= stream.config.deadline {
            let message = "this path cannot meet the deadline; remove it, or raise the deadline";
            warnings.push(table.entry("path", &socket.name).error("min_delay", message));
        }
    }
    warnings
}

/// Whether any path connects to, or listens at, an address other than loopback.
fn leaves_the_host(stream: &StreamSettings) -> bool {
    let is_outside = |address: std::net::SocketAddr| !address.ip().to_canonical().is_loopback();
    stream.config.paths.iter().zip(&stream.sockets).any(|(path, socket)| match &path.route {
        Route::Relays { pool, .. } => pool.iter().any(|relay| is_outside(relay.address)),
        &Route::Connect(address) => is_outside(address),
        // Port zero marks a path that is waiting for its name or its interface.
        Route::Listen => socket.bind.port() != 0 && is_outside(socket.bind),
    })
}

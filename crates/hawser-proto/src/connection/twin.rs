//! When a second process with the peer's key and generation may replace it.

use hawser_wire::{TICK, Time};

use super::session::Session;

impl Session {
    /// Whether a peer that seems dead is still heard, over a path that is slow enough to explain that. Its signs of life are
    /// dated by the quickest path, so all of them look old while that is lost.
    pub fn is_heard_slowly(&self, now: Time) -> bool {
        let mut rtts = self.paths.iter().filter_map(|it| it.estimator.min_rtt());
        self.liveness.without_news_for(now) <= TICK * 3
            && rtts.any(|rtt| self.liveness.dead_for(now) < rtt)
    }
}

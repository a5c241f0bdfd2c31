//! The quick sign of a hidden pause: a round trip that is shorter than ever.
//!
//! A queue can only lengthen a round trip. So this is either a shorter route, or this end's clock has stood still.
//! Lowering the bound at once keeps the next messages from being late, and an echo soon tells which it was.

use super::jitter::Jitter;
use super::offset::{Bound, Offset, TOLERANCE};
use super::queues::PATIENCE;

/// One path's shortest round trip. A round trip is a heartbeat's upper bound minus the path's lower bound.
#[derive(Clone, Copy, Debug, Default)]
pub struct MinRtt {
    least: Option<Offset>,
    /// The last heartbeat's upper bound.
    previous: Option<Offset>,
    /// The heartbeat that last showed a step, and its round trip.
    suspect: Option<(Bound, Offset)>,
}

impl MinRtt {
    /// By how much the last heartbeat's round trip with this lower bound is longer than the shortest.
    pub fn excess(&self, lower: Offset) -> Offset {
        self.previous.zip(self.least).map_or(0, |(upper, least)| upper - lower - least)
    }

    /// Returns by how much the offset may have stepped down. A pause shows on every path, so only
    /// the path that brings the sender's `newest` heartbeat reports it.
    pub fn sample(
        &mut self,
        upper: Bound,
        lower: Offset,
        [forward, back]: [Jitter; 2],
        is_newest: bool,
    ) -> Option<Offset> {
        let rtt = upper.offset - lower;
        if self.previous.is_some_and(|it| forward.is_step((upper.offset - it).abs())) {
            // This may be another pause, after which the last short round trip could seem real.
            self.suspect = None;
        }
        let lasting = self.previous.replace(upper.offset).map_or(rtt, |it| rtt.max(it - lower));
        let least = self.least.get_or_insert(rtt);
        if let Some((suspect, seen)) = self.suspect.filter(|it| upper.at - it.0.at <= PATIENCE) {
            // As far as echoes have restored the lower bound since, the round trip was really that short. A pause
            // of the sender restores it too, but then the heartbeats do not stay as quick.
            *least = (*least).min(seen.max(suspect.offset - lower).max(lasting - back.range()));
        }
        if is_newest && *least - rtt > TOLERANCE {
            self.suspect = Some((upper, rtt));
            return Some(*least - rtt);
        }
        // One short sample of a slower path may be from a pause that the quickest has yet to show.
        *least = (*least).min(if is_newest { rtt } else { lasting });
        None
    }
}

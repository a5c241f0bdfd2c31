//! The trace of a pause in which every route has grown as much.
//!
//! That hides the pause from all later heartbeats. But those that were already on their way over a slower path seem
//! quicker than ever. A shorter route does that too, but it lasts, and it makes no echo short.

use hawser_wire::{TICK, Time};

use super::jitter::Jitter;
use super::offset::{Bound, Offset, TOLERANCE, duration};
use super::queues::PATIENCE;

/// A heartbeat that was clearly quicker than any before it on its path.
#[derive(Clone, Copy, Debug)]
pub struct QuickHeartbeat {
    path: usize,
    upper: Bound,
    /// By how much.
    gain: Offset,
    /// By this time, all have come that were on their way with it.
    flushed_at: Time,
    /// Whether the first one after that was as quick.
    has_lasted: Option<bool>,
    /// For how many ticks no later report has been echoed. A time would count this end's own stalls too.
    ticks: u64,
}

impl QuickHeartbeat {
    /// `floors` are the least earlier upper bounds of its own path, and of any.
    pub fn new(path: usize, upper: Bound, floors: [Offset; 2], jitter: Jitter) -> Option<Self> {
        let gain = floors[0] - upper.offset;
        let flushed_at = upper.at + duration(floors[0] - floors[1]) + TICK;
        jitter.is_step(gain).then_some(Self {
            path,
            upper,
            gain,
            flushed_at,
            has_lasted: None,
            ticks: 0,
        })
    }

    pub fn arrived(&self) -> Time {
        self.upper.at
    }

    /// Whether its route has proved to be shorter.
    pub fn has_lasted(&self) -> bool {
        self.has_lasted == Some(true)
    }

    pub fn handle_heartbeat(&mut self, path: usize, upper: Bound) {
        if path == self.path && upper.at > self.flushed_at {
            self.has_lasted.get_or_insert(upper.offset - self.upper.offset < self.gain / 2);
        }
    }

    /// Whether a pause would explain both it, and this `fall` of the echoes from before it to after it.
    pub fn matches(&self, fall: Offset, jitter: Offset) -> bool {
        fall > (self.gain / 2).max(2 * jitter + TOLERANCE)
    }

    /// Returns whether the deliveries have waited long enough for the echo that would tell how long the pause was.
    pub fn tick(&mut self) -> bool {
        self.ticks += 1;
        self.has_lasted == Some(false)
            && self.ticks.is_multiple_of(PATIENCE.as_nanos() / TICK.as_nanos())
    }
}

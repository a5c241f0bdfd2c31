//! Whether a stream comes in bursts that are too large for a path, whatever its mean rate.
//!
//! This models the queue that the path would have if it carried every symbol.

use hawser_wire::{Time, TimeDelta};

use crate::allocate::LOSSY;

/// The share of symbols that would expire in the queue is averaged over this many symbols, which is enough to hold a few keyframes.
const MEMORY: f64 = 4_000.0;

#[derive(Default)]
pub struct BurstOverflow {
    /// When the queue would be empty.
    empty_at: Time,
    /// The share of recent symbols that would have expired in it.
    expired: f64,
}

impl BurstOverflow {
    /// Adds a symbol that takes `send_time` to send, and expires at the age of `window`.
    #[inline]
    pub fn add_symbol(&mut self, sent_at: Time, send_time: TimeDelta, window: TimeDelta) {
        let fits = self.empty_at - sent_at <= window;
        if fits {
            self.empty_at = self.empty_at.max(sent_at) + send_time;
        }
        self.expired += (f64::from(u8::from(!fits)) - self.expired) * MEMORY.recip();
    }

    /// Whether the queue would lose as much as a lossy path does.
    pub fn overflows(&self) -> bool {
        self.expired > LOSSY
    }
}

//! Whether a stream comes in clumps too big for a path, whatever its mean rate. This plays the queue
//! that the path would have if it carried every symbol.

use crate::{Time, TimeDelta};

/// A path is crowded if it would let more than this share expire.
const CROWDED: f64 = 0.005;
/// In symbols: long enough to hold a few keyframes.
const MEMORY: f64 = 4_000.0;

#[derive(Default)]
pub struct Crowding {
    /// When the queue would be empty.
    clear_at: Time,
    /// The share of recent symbols that would have expired in it.
    overflow: f64,
}

impl Crowding {
    /// A symbol that `takes` so long to send, and is of no use once it is older than `horizon`.
    pub fn add_symbol(&mut self, born: Time, takes: TimeDelta, horizon: TimeDelta) {
        let fits = self.clear_at - born <= horizon;
        if fits {
            self.clear_at = self.clear_at.max(born) + takes;
        }
        self.overflow += (f64::from(u8::from(!fits)) - self.overflow) / MEMORY;
    }

    pub fn is_crowded(&self) -> bool {
        self.overflow > CROWDED
    }
}

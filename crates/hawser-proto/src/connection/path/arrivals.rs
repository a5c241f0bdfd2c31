//! Arrival times for the peer's congestion controller and MTU discovery.
//!
//! RFC 8888 reports the arrival time of every packet. A few samples for each report are enough here.

use arrayvec::ArrayVec;

use crate::wire::report::{Arrival, MAX_ARRIVALS};
use crate::{Time, TimeDelta};

/// One packet is sampled in each slot of this length. It is the largest, so that the peer also
/// learns which sizes pass.
const SLOT: TimeDelta = TimeDelta::from_millis(4);
/// An older sample has been in two reports already.
const MAX_AGE: TimeDelta = TimeDelta::from_millis(45);

/// What has arrived on one path.
#[derive(Debug, Default)]
pub struct Arrivals {
    /// Bytes with IP and UDP headers, since the session began.
    pub bytes: u64,
    /// Oldest first.
    samples: ArrayVec<Arrival, MAX_ARRIVALS>,
    /// When the newest sample's slot ends, and the size of its packet.
    slot_end: Time,
    largest: usize,
}

impl Arrivals {
    /// Notes one of the peer's packets.
    pub fn record(&mut self, now: Time, number: u64, size: usize) {
        self.bytes += size as u64;
        if now >= self.slot_end {
            self.slot_end = now + SLOT;
            if self.samples.is_full() {
                self.samples.remove(0);
            }
        } else if size > self.largest {
            self.samples.pop();
        } else {
            return;
        }
        self.largest = size;
        self.samples.push(Arrival { number, at: now });
    }

    /// The newest sample is always included, because an idle peer's packets are far apart.
    pub fn recent(&self, now: Time, most: usize) -> ArrayVec<Arrival, MAX_ARRIVALS> {
        let old = self.samples.iter().take_while(|sample| now - sample.at > MAX_AGE).count();
        let count = (self.samples.len() - old).clamp(1, most);
        self.samples[self.samples.len().saturating_sub(count)..].iter().copied().collect()
    }
}

//! A centre tells its relays how far each stream has come, so that they skip what a quicker path has brought.
//!
//! One record speaks for a whole trunk, and no connection is visited to write it. `journal/decisions/trunk-receipts.md` has
//! the measurements.

use hawser_wire::format::hop_receipt::Progress;
use hawser_wire::{Group, Role, Time, TimeDelta};

use super::mtu::HopLimits;

/// The least time between two receipts. A radio's copy reaches its relay only 7 ms after the quickest receipt could.
const RECEIPT_EVERY: TimeDelta = TimeDelta::from_millis(2);
/// A receipt costs as much as so many skipped packets save. A relay gets them while it pays for them, and can save up for a round trip.
const COST: usize = 4;
const MOST_CREDIT: usize = 16 * COST;
/// Any other gets one so often, if it has sent so many datagrams meanwhile.
const TRY_EVERY: TimeDelta = TimeDelta::from_millis(100);
const LEAST_DATAGRAMS: u32 = 64;
/// A receipt of this length fits any hop.
const MOST_BYTES: usize = 56 * Progress::LEN;

/// The next receipt of one group, for all its trunks.
pub struct Receipt {
    pub of: (Group, Role),
    pub body: Vec<u8>,
    due: Time,
}

impl Receipt {
    pub fn new(of: (Group, Role)) -> Self {
        Self { of, body: Vec::new(), due: Time::default() }
    }

    /// A later entry for a stream replaces an earlier one at the relay.
    #[inline]
    pub fn add(&mut self, progress: Progress) {
        self.body.extend_from_slice(&progress.bytes());
    }

    /// The bodies that are to leave now. The caller then clears [`body`](Self::body). There is no timer, since a receipt that
    /// waits for one would be of no use.
    pub fn poll(&mut self, now: Time) -> Option<impl Iterator<Item = &[u8]> + Clone> {
        if self.body.is_empty() || now < self.due {
            return None;
        }
        self.due = now + RECEIPT_EVERY;
        Some(self.body.chunks(MOST_BYTES))
    }
}

/// Whether one trunk's relay gains by receipts. It does not if its path is the quickest, or not slow enough.
#[derive(Default)]
pub struct Usefulness {
    /// Those of its newest connection.
    pub limits: Option<HopLimits>,
    credit: usize,
    /// Since the last try.
    pub datagrams: u32,
    tried_at: Time,
}

impl Usefulness {
    pub fn note_skipped(&mut self, packets: usize) {
        self.credit = (self.credit + packets).min(MOST_CREDIT);
    }

    pub fn wants_receipt(&mut self, now: Time) -> bool {
        if now - self.tried_at >= TRY_EVERY {
            self.tried_at = now;
            if std::mem::take(&mut self.datagrams) >= LEAST_DATAGRAMS {
                return true;
            }
        }
        self.credit.checked_sub(COST).map(|left| self.credit = left).is_some()
    }
}

//! Notices a path that works in one direction only.

use hawser_wire::{Time, TimeDelta};

/// So many packets must be missing from the peer's reports. Fewer may be in flight, or lost by chance.
const UNREPORTED: u64 = 3;
/// The reports must go on missing them for this long, which is more than any useful round trip.
const LASTS: TimeDelta = TimeDelta::from_secs(1);

/// Whether the peer reports, again and again, that nothing new has arrived on a path.
#[derive(Debug, Default)]
pub struct OneWayDetector {
    /// One past the highest packet number that the peer has reported.
    reported: u64,
    /// When the first and the latest report came that missed packets after those.
    stalled: Option<(Time, Time)>,
}

impl OneWayDetector {
    /// `reported` and `sent` are one past the highest packet number of each.
    pub fn handle_report(&mut self, now: Time, reported: u64, sent: u64) {
        if reported > self.reported {
            (self.reported, self.stalled) = (reported, None);
        } else if sent >= self.reported + UNREPORTED {
            self.stalled.get_or_insert((now, now)).1 = now;
        }
    }

    pub fn nothing_arrives(&self) -> bool {
        self.stalled.is_some_and(|(first, latest)| latest - first >= LASTS)
    }
}

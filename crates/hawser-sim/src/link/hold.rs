//! A hop that keeps datagrams back and releases them slowly. It needs no key, and every datagram
//! that it releases is authentic and has not been seen before.

use super::queue::Queue;
use crate::scenario::ActiveTimes;
use crate::time::{self, Nanos};

/// Plays one `hold` fault. It keeps only as many datagrams as it can release before the fault ends.
#[derive(Debug)]
pub(super) struct Holder<Tag> {
    active_times: ActiveTimes,
    /// How long it collects datagrams, from the start of each interval.
    collecting: Nanos,
    /// The time between two releases.
    interval: Nanos,
    /// The first scenario time at which no release is planned yet.
    next_release: Nanos,
    held: Queue<Tag>,
}

impl<Tag: Copy> Holder<Tag> {
    pub(super) fn new(active_times: ActiveTimes, hold_s: f64, release_ms: f64) -> Self {
        let (collecting, interval) = (time::seconds(hold_s), time::millis(release_ms));
        Self { active_times, collecting, interval, next_release: 0, held: Queue::default() }
    }

    /// Returns whether it keeps or drops a datagram that the hop would deliver at `at`.
    pub(super) fn takes(&mut self, origin: Nanos, at: Nanos, tag: Tag, datagram: &[u8]) -> bool {
        let Some(elapsed) = at.checked_sub(origin) else { return false };
        let active =
            self.active_times.current_or_next(elapsed).filter(|active| active.start <= elapsed);
        let Some(active) = active else { return false };
        let first_release = active.start + self.collecting;
        let release = self.next_release.max(first_release);
        if elapsed < first_release && release < active.end {
            self.held.push(origin + release, tag, datagram);
            self.next_release = release + self.interval;
        }
        true
    }

    pub(super) fn next_due(&self) -> Option<Nanos> {
        self.held.next_due()
    }

    pub(super) fn poll(&mut self, now: Nanos, deliver: &mut impl FnMut(Nanos, Tag, &[u8])) {
        while let Some((due, tag, datagram)) = self.held.pop(now) {
            deliver(due, tag, datagram);
        }
    }
}

//! Filler: empty packets that make a burst of loss end sooner.
//!
//! A burst that is counted in packets lasts until so many have been sent. On a slow stream it would take a
//! message and all its repairs. The allocation says when that matters, and how close the packets should be.
//! This file adds what the path's other packets leave, as far as the threads have time for it.

use crate::wire::control::ThreadLoad;
use crate::{TICK, Time, TimeDelta};

/// Filler for this much time leaves together, which saves wake-ups and system calls.
const BATCH: TimeDelta = TimeDelta::from_millis(4);
/// A cut strikes all of a thread's connections at once. So with a moderate load the filler takes this long to reach
/// its rate, and the load rises slowly enough to be seen.
const RAMP: TimeDelta = TimeDelta::from_secs(1);

#[derive(Debug, Default)]
pub struct Filler {
    /// The path's packets since [`Self::is_due`] last counted them.
    uncounted: u64,
    /// The packets so far are close enough until this time.
    enough_until: Time,
    /// When the last batch began.
    batch_at: Time,
    /// The time between packets that was last kept to.
    gap: Option<TimeDelta>,
    /// The share of the wanted packets that the threads and the relay have time for.
    share: f64,
}

impl Filler {
    /// `load` is the highest of the two ends' and the relay's. `is_wanted` says whether any stream may ask for filler.
    pub fn tick(&mut self, load: ThreadLoad, is_wanted: bool) {
        let step = TICK.as_secs_f64() / RAMP.as_secs_f64();
        self.share = match load {
            ThreadLoad::Light => 1.0,
            ThreadLoad::Moderate if is_wanted => (self.share + step).min(1.0),
            _ => 0.0,
        };
    }

    /// Call it for each packet of any kind.
    pub fn handle_sent(&mut self) {
        self.uncounted += 1;
    }

    /// Whether filler must leave now, for the path to send a packet in each `gap`. Call it when nothing else is due.
    pub fn is_due(&mut self, now: Time, gap: Option<TimeDelta>) -> bool {
        let sent = std::mem::take(&mut self.uncounted);
        self.gap = gap.filter(|_| self.share > 0.0).map(|gap| gap.scaled(1.0 / self.share));
        let Some(gap) = self.gap else { return false };
        if self.enough_until <= now {
            (self.enough_until, self.batch_at) = (now, now);
        }
        // The packets of a large frame do nothing for a message that comes long after it.
        self.enough_until = (self.enough_until + gap * sent).min(now + BATCH + gap);
        self.batch_at == now && self.enough_until < now + BATCH
    }

    pub fn next_due(&self) -> Option<Time> {
        self.gap.map(|_| self.enough_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The filler in one second, for a packet in each millisecond, beside so many others in each 4 ms.
    fn filler_beside(filler: &mut Filler, others: u64) -> u64 {
        let (gap, mut count) = (Some(TimeDelta::from_millis(1)), 0);
        filler.enough_until = Time::default();
        for millis in 0..1_000 {
            let now = Time::default() + TimeDelta::from_millis(1 + millis);
            (0..others * u64::from(millis % 4 == 0)).for_each(|_| filler.handle_sent());
            while filler.is_due(now, gap) {
                filler.handle_sent();
                count += 1;
            }
        }
        count
    }

    #[test]
    fn filler_adds_only_what_the_other_packets_leave() {
        let mut filler = Filler::default();
        filler.tick(ThreadLoad::Light, true);
        assert_eq!([0, 1, 4].map(|others| filler_beside(&mut filler, others)), [1_000, 750, 0]);
    }

    #[test]
    fn filler_stops_under_a_high_load_and_starts_slowly_under_a_moderate_one() {
        let mut filler = Filler::default();
        let mut after = |ticks, load, is_wanted| {
            (0..ticks).for_each(|_| filler.tick(load, is_wanted));
            (filler_beside(&mut filler, 0) + 5) / 10 * 10
        };
        assert_eq!(after(1, ThreadLoad::Light, true), 1_000);
        assert_eq!(after(1, ThreadLoad::High, true), 0);
        assert_eq!(after(200, ThreadLoad::Moderate, false), 0);
        assert_eq!(after(25, ThreadLoad::Moderate, true), 500);
        assert_eq!(after(200, ThreadLoad::Moderate, true), 1_000);
    }
}

//! Filler: empty packets that make a burst of loss end sooner.
//!
//! A burst that is counted in packets lasts until so many have been sent. On a slow stream it would take a
//! message and all its repairs. The allocation says when that matters, and how close the packets should be.
//! This file adds what the path's other packets leave, as far as there is room for it.
//!
//! Filler can be twenty times a slow stream's own packets, and a cut starts it on all the connections that share a thread,
//! a relay or a radio. So it has a congestion control of its own: it rises slowly, and comes back at half after a shortage.

use hawser_wire::{TICK, Time, TimeDelta};

/// Filler for this much time leaves together, which saves wake-ups and system calls.
const BATCH: TimeDelta = TimeDelta::from_millis(4);
/// Filler takes this long to reach its rate, so that a shortage is seen while its queue is still short.
const RAMP: TimeDelta = TimeDelta::from_secs(2);
/// What a shortage has withheld comes back over this time. A share that is not used fades as slowly, so it is ready if the
/// same path fails again.
const MEMORY: TimeDelta = TimeDelta::from_secs(30);
/// One shortage leaves at least this part of the limit. One that comes while the filler is starting may have another cause.
const LEAST_KEPT: f64 = 0.1;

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
    /// The share of the wanted packets that it sends.
    share: f64,
    /// The share stays this far below one, because of shortages.
    withheld: f64,
}

impl Filler {
    /// `has_room` says that the path is not congested, and that its relay and both ends' threads have time.
    /// `is_wanted` says whether any stream may ask for filler.
    pub fn tick(&mut self, has_room: bool, is_wanted: bool) {
        if !has_room {
            if self.share > 0.0 {
                self.withheld = 1.0 - (self.share / 2.0).max((1.0 - self.withheld) * LEAST_KEPT);
            }
            self.share = 0.0;
            return;
        }
        let step = |time: TimeDelta| TICK.as_secs_f64() / time.as_secs_f64();
        self.withheld = (self.withheld - step(MEMORY)).max(0.0);
        let change = if is_wanted { step(RAMP) } else { -step(MEMORY) };
        self.share = (self.share + change).clamp(0.0, 1.0 - self.withheld);
    }

    /// Counts packets of any kind.
    pub fn handle_sent(&mut self, packets: u64) {
        self.uncounted += packets;
    }

    /// Whether filler must leave now, for the path to send a packet in each `gap`. Call it when nothing else is due.
    #[inline]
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
            filler.handle_sent(others * u64::from(millis % 4 == 0));
            while filler.is_due(now, gap) {
                filler.handle_sent(1);
                count += 1;
            }
        }
        count
    }

    #[test]
    fn filler_adds_only_what_the_other_packets_leave() {
        let mut filler = Filler { share: 1.0, ..Filler::default() };
        assert_eq!([0, 1, 4].map(|others| filler_beside(&mut filler, others)), [1_000, 750, 0]);
        assert_eq!(filler_beside(&mut Filler { share: 0.5, ..Filler::default() }, 0), 500);
    }

    #[test]
    fn filler_starts_slowly_and_comes_back_at_half_after_a_shortage() {
        let mut filler = Filler::default();
        let mut after = |ticks, has_room, is_wanted| {
            (0..ticks).for_each(|_| filler.tick(has_room, is_wanted));
            (filler.share * 1_000.0).round() as u64
        };
        assert_eq!(after(200, true, false), 0);
        assert_eq!(after(50, true, true), 500);
        assert_eq!(after(200, true, true), 1_000);
        assert_eq!(after(150, true, false), 900, "it is ready for the next cut");
        assert_eq!(after(5, false, true), 0);
        assert_eq!(after(150, true, true), 550);
        assert_eq!(after(700, true, true), 1_000);
    }
}

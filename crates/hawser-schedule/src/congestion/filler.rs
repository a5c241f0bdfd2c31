//! Filler: empty packets that make a burst of loss end sooner.
//!
//! A burst that is counted in packets lasts until so many have been sent. On a slow stream it would take a
//! message and all its repairs. The allocation says when that matters, and how close the packets should be.
//! This file adds what the path's other packets leave, as far as there is room for it.
//!
//! Only the number of packets between a symbol and its last repair counts, and not when they leave. So filler leaves in
//! batches, each of which is one send at every hop.
//!
//! Filler can be twenty times a slow stream's own packets, and a cut starts it on all the connections that share a thread,
//! a relay or a radio. So it has a congestion control of its own: it rises slowly, and comes back at half after a shortage.

use hawser_wire::{TICK, Time, TimeDelta};

/// Filler takes this long to reach its rate, so that a shortage is seen while its queue is still short.
const RAMP: TimeDelta = TimeDelta::from_secs(2);
/// What a shortage has withheld comes back over this time. A share that is not used fades as slowly, so it is ready if the
/// same path fails again.
const MEMORY: TimeDelta = TimeDelta::from_secs(30);
/// One shortage leaves at least this part of the limit. One that comes while the filler is starting may have another cause.
const LEAST_KEPT: f64 = 0.1;

/// What a stream asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spacing {
    /// The mean time between two of the path's packets.
    pub gap: TimeDelta,
    /// The longest time from one batch to the next.
    pub period: TimeDelta,
    /// The last chance of its newest symbol.
    pub until: Time,
    /// Until when the stream's next frame may come, if each batch is to leave with one.
    pub next_frame: Option<Time>,
}

#[derive(Debug, Default)]
pub struct Filler {
    /// The path's other packets since the last batch began, and in the period before that.
    others: [u64; 2],
    /// What is left of that batch, in packets.
    owed: f64,
    /// When the next batch begins, while filler is wanted.
    next_batch: Option<Time>,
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

    /// Counts packets that are not filler.
    pub fn handle_sent(&mut self, packets: u64) {
        self.others[0] += packets;
    }

    pub fn handle_filler(&mut self, packets: u64) {
        self.owed -= packets as f64;
    }

    /// How many packets of filler must leave now. Call it when nothing else is due.
    #[inline]
    pub fn due(&mut self, now: Time, wanted: Option<Spacing>) -> u64 {
        let Some(Spacing { gap, period, until, next_frame }) = wanted.filter(|_| self.share > 0.0)
        else {
            (self.next_batch, self.others, self.owed) = Default::default();
            return 0;
        };
        let next_frame = next_frame.filter(|&at| at > now);
        if self.next_batch.is_none_or(|at| at <= now || next_frame.is_some_and(|next| next > at)) {
            let next = next_frame.unwrap_or((now + period).min(until.max(now + gap)));
            // A timer that was late must not thin the packets out.
            let began = self.next_batch.replace(next).unwrap_or(now).max(now - period / 4);
            let packets = (next - began).as_secs_f64() * self.share / gap.as_secs_f64();
            // The packets of one large frame do nothing for a message that comes long after it.
            let expected = self.others[0].min(self.others[1]);
            self.owed = self.owed.fract() + (packets - expected as f64).max(0.0);
            self.others = [0, self.others[0]];
        }
        self.owed as u64
    }

    pub fn next_due(&self) -> Option<Time> {
        self.next_batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The filler and its batches in one second, for a packet in each millisecond, beside so many `others` at each of those.
    fn filler_beside(share: f64, others: impl Fn(u64) -> u64) -> (u64, usize) {
        let (mut filler, millis) = (Filler { share, ..Filler::default() }, TimeDelta::from_millis);
        let at = |time| Time::default() + millis(1_000 + time);
        let spacing =
            Spacing { gap: millis(1), period: millis(20), until: at(1_050), next_frame: None };
        let due = Vec::from_iter((0..1_100).map(|time| {
            filler.handle_sent(others(time));
            let count = filler.due(at(time), Some(spacing).filter(|_| time < 1_050));
            filler.handle_filler(count);
            count
        }));
        (due[50..].iter().sum(), due[50..].iter().filter(|&&count| count > 0).count())
    }

    #[test]
    fn filler_adds_only_what_the_other_packets_leave() {
        let beside = |others| filler_beside(1.0, |time| others * u64::from(time % 2 == 0));
        assert_eq!([0, 1, 2].map(beside), [(990, 50), (490, 49), (0, 0)]);
        assert_eq!(filler_beside(0.5, |_| 0), (495, 50));
        assert_eq!(filler_beside(1.0, |time| 100 * u64::from(time % 100 == 5)), (990, 50));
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

//! The rate of a link that is far slower than configured, and whose queue is too short for the controller.
//!
//! Such a queue overflows before it makes any packet late. The [train limit](super::train_limit) only spreads the
//! bursts, which is not enough for streams that need most of the link. But a bottleneck gives all that it holds back
//! the same rate, and jitter does not. So if loss lasts and the measurements agree, the path is paced at their rate.
//!
//! A paced path cannot show by its trains that the link has become faster. So the limit grows while it is in use,
//! and ends if it does not stop the loss. See `journal/bugs/open/S7-short-queue-is-never-seen.md`.

use hawser_wire::TimeDelta;

use super::controller::{BACKOFF, DELAY_NOISE, MIN_CAPACITY, OVERFLOW_LOSS};
use super::history::{History, LOSS_FILTER};
use super::train_limit::LEAST_BURST;
use crate::estimate::Interval;

/// Loss lasts if so many of the last [`LOSS_FILTER`] intervals lose over this share.
const LOSSY_INTERVALS: usize = 3;
pub(super) const HEAVY_LOSS: f64 = 0.1;
/// So many intervals must agree on the rate, within this factor.
const AGREEING: usize = 4;
const AGREEMENT: f64 = 1.25;
/// They must be this share of all intervals in which a packet waited. Jitter also gives a few that agree.
const MAJORITY: f64 = 0.7;
/// A true rate is at least this share of the highest delivery rate, which the ends of an interval can overstate.
const NEAR_DELIVERY: f64 = 0.9;
/// Two trains of one interval differ by less than this share, unless there is jitter.
const SAME_TRAIN: f64 = 0.7;
/// Under [`LEAST_BURST`] an interval may have only one sample, which hides jitter.
/// Then so many intervals must agree within this factor, on at most so many times the highest delivery rate.
const LIGHT_AGREEING: usize = 8;
const LIGHT_AGREEMENT: f64 = 1.15;
const LIGHT_FACTOR: f64 = 4.0;
/// There is no limit above this share of the configured rate. On two hops that have that rate, trains show half of it.
const SLOW_LINK: f64 = 0.45;

/// Nor is there one if the link has carried so many times as much. It is then only in a dip, which the limit would outlast.
const DIP: f64 = 1.5;

/// The limit is in use in an interval that delivers the first share of it, and is not needed under the second.
const USED: f64 = 0.8;
const UNUSED: f64 = 0.25;
/// In use, it grows by this share, then by twice that, and so on. It doubles in half a second.
const STEP: f64 = 0.002;
const MAX_STEP: f64 = 0.1;
/// It takes the largest step if no packet has waited, and a train was so many times as fast. If it is needed
/// but not in use, [`LOSS_FILTER`] intervals in a row must show that.
const FASTER_TRAIN: f64 = 1.2;
/// Rates within this factor of each other cannot be told apart.
const SAME_RATE: f64 = 1.05;
/// The limit ends after so many intervals that lose packets at the measured rate.
const MAX_DOUBTS: u32 = 8;
/// A queue this long is one that the controller sees.
const DEEP_QUEUE: TimeDelta = TimeDelta::from_millis(12);
/// To be remembered, it must last for so many intervals. A link that holds everything back for a while shows the same delay in one.
const DEEP_INTERVALS: usize = 2;
/// A deep queue is remembered for so many intervals, which is about 10 s. So is a limit that is not needed.
const MEMORY: u32 = 500;

/// Rates are in bits a second.
#[derive(Debug, Default)]
pub struct ShortQueue {
    /// How many of the newest intervals count.
    count: usize,
    limit: Option<Limit>,
    /// For how many more intervals a deep queue is remembered.
    deep_for: u32,
    /// The highest sustained rate so far.
    best_rate: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Limit {
    rate: f64,
    /// What the link has been seen to carry.
    measured: f64,
    /// In intervals.
    age: usize,
    unused_for: u32,
    faster_for: usize,
    /// How often it has grown since the last loss.
    steps: u32,
    /// How often it has not stopped the loss.
    doubts: u32,
}

impl ShortQueue {
    pub fn update(&mut self, history: &History, ceiling: f64) {
        self.count = (self.count + 1).min(LOSS_FILTER);
        let (interval, evidence) = (history.last(), Evidence { history, count: self.count });
        let sustained = evidence.sustained_rate();
        let is_deep = history.newest(DEEP_INTERVALS).all(|it| it.queue > DEEP_QUEUE);
        self.deep_for = if is_deep { MEMORY } else { self.deep_for.saturating_sub(1) };
        self.best_rate = self.best_rate.max(sustained);
        let limit = match self.limit {
            Some(limit) => limit.after(interval, sustained),
            None => {
                evidence.link_rate().map(|rate| Limit { rate, measured: rate, ..Limit::default() })
            }
        };
        let limit = limit.filter(|it| {
            self.deep_for == 0
                && interval.queue <= DEEP_QUEUE
                && it.rate < ceiling * SLOW_LINK
                && self.best_rate <= it.measured * DIP
        });
        // What was measured under a limit shows the limit, and not the link.
        if self.limit.is_some() && limit.is_none() {
            self.count = 0;
        }
        self.limit = limit;
    }

    pub fn limit(&self) -> Option<f64> {
        self.limit.map(|limit| limit.rate)
    }
}

/// The newest `count` intervals.
struct Evidence<'a> {
    history: &'a History,
    count: usize,
}

impl Evidence<'_> {
    fn recent(&self) -> impl Iterator<Item = Interval> {
        self.history.newest(self.count)
    }

    fn sustained_rate(&self) -> f64 {
        self.recent().take(AGREEING).map(|it| it.delivery_rate).sum::<f64>() / AGREEING as f64
    }

    /// The link's rate, if loss lasts and a queue shows it.
    fn link_rate(&self) -> Option<f64> {
        let loss_lasts = self.history.lossy(self.count, HEAVY_LOSS) >= LOSSY_INTERVALS;
        loss_lasts.then(|| self.rate_of_full_link().or_else(|| self.rate_of_trains()))?
    }

    /// A queue that is always full delays all packets alike, and delivers the link's rate.
    fn rate_of_full_link(&self) -> Option<f64> {
        let rate = self.sustained_rate();
        let is_full = |it: &Interval| {
            it.loss > HEAVY_LOSS
                && it.queue > DELAY_NOISE
                && it.peak_queue - it.queue < it.queue / 2
                && (rate * BACKOFF..rate / BACKOFF).contains(&it.delivery_rate)
        };
        let agree = self.recent().take(AGREEING).filter(is_full).count() == AGREEING;
        (agree && rate > MIN_CAPACITY).then_some(rate)
    }

    /// A queue that fills with each burst spreads them all to the link's rate. A train whose middle was dropped
    /// overstates that rate, so the largest group of like trains counts, and not the fastest train.
    fn rate_of_trains(&self) -> Option<f64> {
        let delivered = self.recent().map(|it| it.delivery_rate).fold(0.0, f64::max);
        let has_queued = |it: &Interval| {
            it.peak_queue > DELAY_NOISE
                && it.peak_train_rate > (delivered * NEAR_DELIVERY).max(it.train_rate * SAME_TRAIN)
        };
        let (agreeing, agreement, most) = if delivered < LEAST_BURST {
            (LIGHT_AGREEING, LIGHT_AGREEMENT, delivered * LIGHT_FACTOR)
        } else {
            (AGREEING, AGREEMENT, f64::MAX)
        };
        let rates = || self.recent().filter(has_queued).map(|it| it.peak_train_rate);
        let group = |least: f64| rates().filter(move |it| (least..least * agreement).contains(it));
        let least = rates().max_by_key(|&rate| group(rate).count())?;
        let count = group(least).count();
        let waited = self.recent().filter(|it| it.peak_queue > DELAY_NOISE).count();
        let agree = count >= agreeing && count as f64 >= waited as f64 * MAJORITY;
        (agree && (MIN_CAPACITY..most).contains(&least))
            .then(|| group(least).sum::<f64>() / count as f64)
    }
}

impl Limit {
    /// `sustained` is the mean delivery rate of the last few intervals.
    fn after(mut self, interval: Interval, sustained: f64) -> Option<Self> {
        let uses = |share| interval.delivery_rate > self.rate * share;
        let is_used = uses(USED);
        self.unused_for = if uses(UNUSED) { 0 } else { self.unused_for + 1 };
        let is_faster =
            interval.peak_queue < DELAY_NOISE / 2 && interval.train_rate > self.rate * FASTER_TRAIN;
        self.faster_for = if is_faster { self.faster_for + 1 } else { 0 };
        self.age += 1;
        self.measured = self.measured.max(sustained / SAME_RATE);
        // The first reports are of packets that left before the limit.
        if interval.loss > OVERFLOW_LOSS && self.age > LOSS_FILTER {
            self.doubts += u32::from(self.rate <= self.measured * SAME_RATE);
            (self.rate, self.steps) = ((self.rate * BACKOFF).max(self.measured), 0);
        } else if is_used || (self.unused_for == 0 && self.faster_for >= LOSS_FILTER) {
            self.steps += 1;
            let step = if is_faster { MAX_STEP } else { f64::from(self.steps) * STEP };
            self.rate *= 1.0 + step.min(MAX_STEP);
        }
        (self.doubts < MAX_DOUBTS && self.unused_for < MEMORY).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An interval of a link of 15 Mbit/s whose queue of 3 ms overflows with each burst.
    const BURSTS: Interval = Interval {
        queue: TimeDelta::ZERO,
        base_fell: TimeDelta::ZERO,
        delivery_rate: 8e6,
        train_rate: 15e6,
        peak_train_rate: 15e6,
        loss: 0.2,
        peak_queue: TimeDelta::from_millis(3),
        is_marked: false,
    };
    const CLEAN: Interval = Interval { loss: 0.0, ..BURSTS };

    /// The limit in Mbit/s after so many of each interval, on a link that is configured at 100.
    fn after(intervals: &[(usize, Interval)]) -> Option<f64> {
        let (mut queue, mut history) = (ShortQueue::default(), History::default());
        for &(count, interval) in intervals {
            (0..count).for_each(|_| queue.update(history.push(interval), 100e6));
        }
        queue.limit().map(|rate| (rate / 1e6).round())
    }

    #[test]
    fn only_lasting_loss_and_slow_trains_that_agree_set_a_limit() {
        let trains = |rate| Interval { train_rate: rate, peak_train_rate: rate, ..BURSTS };
        assert_eq!(after(&[(4, BURSTS)]), Some(15.0));
        assert_eq!(after(&[(3, BURSTS), (1, trains(40e6)), (1, BURSTS)]), Some(15.0));
        assert_eq!(after(&[(2, BURSTS), (2, trains(25e6))]), None);
        assert_eq!(after(&[(2, trains(2e6)), (4, BURSTS)]), None);
        assert_eq!(after(&[(2, BURSTS), (9, CLEAN)]), None);
        let others = [
            trains(50e6),
            trains(6e6),
            Interval { train_rate: 30e6, ..BURSTS },
            Interval { peak_queue: TimeDelta::ZERO, ..BURSTS },
            Interval { delivery_rate: 0.2e6, ..BURSTS },
        ];
        assert_eq!(others.map(|it| after(&[(8, it)])), [None; 5]);
    }

    #[test]
    fn light_traffic_needs_more_proof() {
        let light = |rate| Interval {
            delivery_rate: 0.6e6,
            train_rate: rate,
            peak_train_rate: rate,
            ..BURSTS
        };
        assert_eq!([7, 8].map(|count| after(&[(count, light(2e6))])), [None, Some(2.0)]);
        assert_eq!(after(&[(6, light(1.8e6)), (6, light(2.2e6))]), None);
        assert_eq!(after(&[(8, light(3e6))]), None);
    }

    #[test]
    fn a_queue_that_is_always_full_delivers_the_links_rate() {
        let full = Interval { queue: BURSTS.peak_queue, peak_train_rate: 0.0, ..BURSTS };
        assert_eq!(after(&[(4, full)]), Some(8.0));
        assert_eq!(after(&[(4, Interval { peak_queue: full.queue * 2, ..full })]), None);
    }

    #[test]
    fn a_link_that_has_carried_far_more_gets_no_limit() {
        let dip_from = |delivery_rate| {
            after(&[(4, Interval { delivery_rate, ..CLEAN }), (20, CLEAN), (4, BURSTS)])
        };
        assert_eq!([20e6, 25e6].map(dip_from), [Some(15.0), None]);
    }

    #[test]
    fn a_limit_that_is_not_filled_grows_once_no_packet_has_waited_for_a_while() {
        let healed = Interval { peak_queue: TimeDelta::ZERO, train_rate: 30e6, ..CLEAN };
        let then = |count| after(&[(4, BURSTS), (count, healed)]);
        assert_eq!([LOSS_FILTER - 1, LOSS_FILTER + 1].map(then), [Some(15.0), Some(18.0)]);
    }

    #[test]
    fn the_limit_does_not_outlast_its_cause() {
        let then = |count, interval| after(&[(4, BURSTS), (LOSS_FILTER, CLEAN), (count, interval)]);
        assert_eq!(then(1_000, CLEAN), Some(15.0));
        let busy = Interval { delivery_rate: 15e6, ..CLEAN };
        assert_eq!(then(100, busy), Some(19.0));
        assert_eq!(after(&[(4, BURSTS), (100, busy), (2, BURSTS)]), Some(15.0));
        let healed = Interval { peak_queue: TimeDelta::ZERO, train_rate: 30e6, ..busy };
        assert_eq!([then(2, busy), then(2, healed)], [Some(15.0), Some(18.0)]);
        assert_eq!([7, 8].map(|count| then(count, BURSTS)), [Some(15.0), None]);
        let light = Interval { delivery_rate: 1e6, ..CLEAN };
        assert_eq!([499, 500].map(|count| then(count, light)), [Some(15.0), None]);
        assert_eq!(then(1, Interval { queue: DEEP_QUEUE * 2, ..CLEAN }), None);
    }
}

//! The last half second of a path's measurements, which all parts of the controller read.

use std::ops::Range;

use hawser_wire::Footprint;

use crate::estimate::{Interval, Recent};

/// How many intervals are kept. The capacity is the highest of them all, so that a stall does not lower it.
pub const LONG_FILTER: usize = 24;
/// So many show what the link does now, whatever the frames of a video and the fades of a radio.
pub const MEDIUM_FILTER: usize = 8;
/// So many show whether a loss lasts.
pub const LOSS_FILTER: usize = 12;

#[derive(Debug, Default)]
pub struct History {
    intervals: Recent<Interval, LONG_FILTER>,
    /// Their delivery rates and losses again. Each interval reads many of these, and only the newest of those.
    rates: Recent<f64, LONG_FILTER>,
    losses: Recent<f64, LOSS_FILTER>,
    /// How many have come since the controller last started again.
    fresh: usize,
}

impl History {
    pub fn push(&mut self, interval: Interval) -> &Self {
        self.intervals.push(interval);
        self.rates.push(interval.delivery_rate);
        self.losses.push(interval.loss);
        self.fresh = (self.fresh + 1).min(LONG_FILTER);
        self
    }

    pub fn start_again(&mut self) {
        self.fresh = 0;
    }

    /// Call it when it has been noted whole. It leaves out the intervals that are seldom read.
    #[inline]
    pub fn trim_footprint(&self, footprint: &mut Footprint) {
        self.intervals.note_only_newest(MEDIUM_FILTER, footprint);
    }

    pub fn last(&self) -> Interval {
        self.intervals.get(0).unwrap_or_default()
    }

    /// Up to `count` intervals, newest first.
    pub fn newest(&self, count: usize) -> impl Iterator<Item = Interval> {
        self.intervals.newest(count)
    }

    /// How many of the newest `count` have come since the controller last started again.
    pub fn fresh_of(&self, count: usize) -> usize {
        count.min(self.fresh)
    }

    /// Those intervals.
    pub fn fresh(&self, count: usize) -> impl Iterator<Item = Interval> {
        self.newest(self.fresh_of(count))
    }

    /// The highest delivery rate of the newest `count`.
    pub fn highest_rate(&self, count: usize) -> f64 {
        self.rates.newest(count).fold(0.0, f64::max)
    }

    /// The mean delivery rate of the intervals with these ages. One that is not fresh counts as zero.
    pub fn mean_rate(&self, ages: Range<usize>) -> f64 {
        self.rates.newest(self.fresh_of(ages.end)).skip(ages.start).sum::<f64>() / ages.len() as f64
    }

    /// How many of the newest `count` have lost over this `share`.
    pub fn lossy(&self, count: usize, share: f64) -> usize {
        self.losses.newest(count).filter(|&loss| loss > share).count()
    }
}

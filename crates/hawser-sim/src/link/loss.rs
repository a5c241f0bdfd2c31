//! Which datagrams a hop loses: each by itself, in runs, or in outages.

use std::ops::Range;

use fastrand::Rng;

use crate::scenario::{BurstShape, HopKeys};
use crate::time::Nanos;

/// The keys of a hop that decide its losses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct LossModel {
    share: f64,
    bursts: Bursts,
    shape: BurstShape,
    pub(super) fade_group: Option<u32>,
}

/// How losses bunch, with the mean length of a burst.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bursts {
    None,
    Datagrams(f64),
    Nanos(f64),
}

impl LossModel {
    pub(super) fn new(keys: &HopKeys) -> Self {
        let share = keys.loss.unwrap_or(0.0);
        let bursts = match (keys.burst_ms, keys.burst_packets) {
            _ if share == 0.0 || share == 1.0 => Bursts::None,
            (Some(ms), _) => Bursts::Nanos(ms * 1e6),
            (_, Some(datagrams)) => Bursts::Datagrams(datagrams),
            _ => Bursts::None,
        };
        let shape = keys.burst_shape.unwrap_or_default();
        Self { share, bursts, shape, fade_group: keys.fade_group }
    }
}

/// Bursts and gaps by turns, along time or along the count of datagrams.
#[derive(Debug)]
pub(super) struct Loss {
    model: LossModel,
    rng: Rng,
    datagrams: u64,
    in_burst: bool,
    /// Where the present burst or gap ends.
    until: u64,
}

impl Loss {
    pub(super) fn new(model: LossModel, now: Nanos, mut rng: Rng) -> Self {
        // The first turn then finds the hop in a burst as often as any later moment does.
        let in_burst = rng.f64() >= model.share;
        let until = if matches!(model.bursts, Bursts::Nanos(_)) { now } else { 0 };
        Self { model, rng, datagrams: 0, in_burst, until }
    }

    /// Whether the datagram that enters at `now` is lost.
    pub(super) fn takes(&mut self, now: Nanos) -> bool {
        let share = self.model.share;
        let (position, mean_burst) = match self.model.bursts {
            Bursts::None => return share > 0.0 && self.rng.f64() < share,
            Bursts::Datagrams(mean) => (self.datagrams, mean),
            Bursts::Nanos(mean) => (now, mean),
        };
        self.datagrams += 1;
        while position >= self.until {
            self.in_burst = !self.in_burst;
            let length = match (self.in_burst, self.model.shape) {
                (true, BurstShape::Fixed) => self.round_fairly(mean_burst),
                (true, BurstShape::Random) => self.geometric(mean_burst),
                (false, _) => self.geometric(mean_burst * (1.0 - share) / share),
            };
            self.until = self.until.saturating_add(length);
        }
        self.in_burst
    }

    /// Its outages that begin before `end`, if its losses come in outages.
    pub(super) fn outages(mut self, end: Nanos) -> Vec<Range<Nanos>> {
        let mut outages = Vec::new();
        while matches!(self.model.bursts, Bursts::Nanos(_)) && self.until < end {
            let start = self.until;
            if self.takes(start) {
                outages.push(start..self.until);
            }
        }
        outages
    }

    /// A length from one up, which over nanoseconds is as good as exponential. A mean below one
    /// needs some lengths of zero.
    fn geometric(&mut self, mean: f64) -> u64 {
        if mean <= 1.0 {
            return self.round_fairly(mean);
        }
        (1.0 + (-self.rng.f64()).ln_1p() / (-1.0 / mean).ln_1p()) as u64
    }

    fn round_fairly(&mut self, mean: f64) -> u64 {
        mean as u64 + u64::from(self.rng.f64() < mean.fract())
    }
}

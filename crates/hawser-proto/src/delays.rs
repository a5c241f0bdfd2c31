//! A histogram of message latency at delivery.

use hawser_wire::TimeDelta;

/// The upper bound of each bucket except the last. The buckets are finest up to the usual deadline.
const BOUNDS_MS: [u16; 19] =
    [1, 2, 5, 10, 15, 20, 25, 30, 35, 40, 45, 50, 55, 60, 80, 120, 250, 500, 1000];

/// A histogram of message latencies. All streams use the same buckets, so histograms can be added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delays {
    total_micros: u64,
    counts: [u64; BOUNDS_MS.len() + 1],
}

impl Delays {
    /// Counts one message.
    pub fn record(&mut self, age: TimeDelta) {
        let millis = u16::try_from(age.as_nanos().div_ceil(1_000_000)).unwrap_or(u16::MAX);
        // Comparing with all bounds takes a few vector instructions and no branch.
        self.counts[BOUNDS_MS.iter().filter(|&&bound| bound < millis).count()] += 1;
        self.total_micros = self.total_micros.wrapping_add(age.as_micros());
    }

    /// Each bucket's upper bound, if it has one, and its count, in ascending order.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<TimeDelta>, u64)> {
        let bounds = BOUNDS_MS.into_iter().map(|bound| Some(TimeDelta::from_millis(bound.into())));
        bounds.chain([None]).zip(self.counts)
    }

    /// The sum of the latencies.
    pub fn total_seconds(&self) -> f64 {
        self.total_micros as f64 / 1e6
    }

    /// The lowest bucket bound that covers the fraction `share` of the messages. `None` if the
    /// histogram is empty, or the quantile is in the last bucket.
    pub fn quantile(&self, share: f64) -> Option<TimeDelta> {
        let (wanted, mut seen) = (share * self.counts.iter().sum::<u64>() as f64, 0);
        let enough = self.buckets().find(|(_, count)| {
            seen += count;
            seen > 0 && seen as f64 >= wanted
        });
        enough?.0
    }

    /// The difference from an `earlier` copy of this histogram.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            total_micros: self.total_micros.wrapping_sub(earlier.total_micros),
            counts: std::array::from_fn(|at| self.counts[at].saturating_sub(earlier.counts[at])),
        }
    }

    /// Adds another histogram to this one.
    pub fn add(&mut self, more: &Self) {
        self.total_micros = self.total_micros.wrapping_add(more.total_micros);
        self.counts.iter_mut().zip(more.counts).for_each(|(count, more)| *count += more);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_holds_its_top_and_nothing_above() {
        let top_for = |age| {
            let mut delays = Delays::default();
            delays.record(age);
            delays.quantile(1.0)
        };
        assert_eq!(top_for(TimeDelta::ZERO), Some(TimeDelta::from_millis(1)));
        assert_eq!(top_for(TimeDelta::from_millis(60)), Some(TimeDelta::from_millis(60)));
        assert_eq!(top_for(TimeDelta::from_nanos(60_000_001)), Some(TimeDelta::from_millis(80)));
        assert_eq!(top_for(TimeDelta::from_secs(100)), None);
        assert_eq!(Delays::default().quantile(0.5), None);
    }
}

//! A histogram of delays that is small enough to keep one for each stream and slot of time, and to
//! send between processes.

use serde::{Deserialize, Serialize};

use crate::time::Nanos;

/// Counts delays in buckets of which `2^BITS` span each doubling. Only the buckets between the
/// least and the greatest delay take room.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram<const BITS: u32> {
    first: usize,
    counts: Vec<u64>,
    max: Nanos,
}

impl<const BITS: u32> Histogram<BITS> {
    /// Counts one delay.
    pub fn record(&mut self, delay: Nanos) {
        let micros = delay / 1_000;
        let shift = (micros | 1).ilog2().saturating_sub(BITS);
        *self.bucket((u64::from(shift << BITS) + (micros >> shift)) as usize) += 1;
        self.max = self.max.max(delay);
    }

    /// Adds all of `other`'s delays.
    pub fn merge(&mut self, other: &Self) {
        for (bucket, count) in (other.first..).zip(&other.counts) {
            *self.bucket(bucket) += count;
        }
        self.max = self.max.max(other.max);
    }

    /// A delay that at least `share` of those counted do not exceed. It errs high, by one bucket at
    /// most, and is zero if there are none.
    pub fn quantile(&self, share: f64) -> Nanos {
        let wanted = share * self.counts.iter().sum::<u64>() as f64;
        let mut seen = 0;
        let found = self.counts.iter().position(|count| {
            seen += count;
            seen as f64 >= wanted
        });
        let above = (self.first + found.unwrap_or(0) + 1) as u64;
        let shift = (above >> BITS).saturating_sub(1);
        ((above - (shift << BITS)) << shift).saturating_mul(1_000).min(self.max)
    }

    fn bucket(&mut self, bucket: usize) -> &mut u64 {
        if self.counts.is_empty() {
            self.first = bucket;
        } else if bucket < self.first {
            self.counts.splice(..0, std::iter::repeat_n(0, self.first - bucket));
            self.first = bucket;
        }
        slot(&mut self.counts, bucket - self.first)
    }
}

/// Element `index` of a row that grows to hold it.
pub fn slot<T: Default>(row: &mut Vec<T>, index: usize) -> &mut T {
    if index >= row.len() {
        row.resize_with(index + 1, T::default);
    }
    &mut row[index]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_err_high_by_a_bucket_at_most() {
        let (mut low, mut high) = (Histogram::<8>::default(), Histogram::<8>::default());
        (1..=50_000).rev().for_each(|micros| low.record(micros * 1_000));
        (50_001..=100_000).for_each(|micros| high.record(micros * 1_000));
        high.merge(&low);
        for share in [0.001, 0.02, 0.5, 0.99, 1.0] {
            let ratio = high.quantile(share) as f64 / (share * 1e8);
            assert!((1.0..=1.011).contains(&ratio), "{share}: {ratio}");
        }
        assert_eq!(Histogram::<8>::default().quantile(0.5), 0);
    }
}

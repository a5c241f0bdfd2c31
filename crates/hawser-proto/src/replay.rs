//! Replay protection and loss measurement, both from the packet numbers that arrive.

use crate::TimeDelta;

/// A sliding window over the packet numbers from one peer (RFC 4303, section 3.4.3), stored as a
/// ring of bits as in RFC 6479.
#[derive(Clone, Debug)]
pub struct ReplayWindow {
    /// One bit for each of the last [`Self::WINDOW`] packet numbers.
    seen: [u64; Self::WORDS],
    /// A packet with a lower number is so late that it still counts as lost when it arrives.
    settled: u64,
    /// The value of `settled` after the next call to [`Self::settle`].
    settling: u64,
    tally: LossCounters,
}

/// Cumulative counters of a [`ReplayWindow`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossCounters {
    /// One past the highest packet number received.
    pub next: u64,
    pub arrived: u64,
    /// Packet numbers that were skipped, not counting outages.
    pub missing: u64,
    /// Loss bursts, counted when they are [settled](ReplayWindow::settle).
    pub bursts: u64,
    /// Sum of the squares of the burst lengths, in packets. It gives the length-weighted mean.
    pub squares: u64,
}

impl ReplayWindow {
    const WORDS: usize = 16;
    const WINDOW: u64 = 64 * Self::WORDS as u64;
    /// A gap of more packets than this is an outage. It is left out of the loss rate, which
    /// describes the path while it works.
    const OUTAGE: u64 = 768;

    pub fn new(first: u64) -> Self {
        let tally = LossCounters { next: first, ..LossCounters::default() };
        Self { seen: [0; Self::WORDS], settled: first, settling: first, tally }
    }

    pub fn counters(&self) -> LossCounters {
        self.tally
    }

    /// Whether this packet number is new. The test is cheap, so make it before checking the tag.
    pub fn is_fresh(&self, counter: u64) -> bool {
        let (word, bit) = Self::place(counter);
        counter >= self.tally.next
            || (self.tally.next - counter <= Self::WINDOW && self.seen[word] & bit == 0)
    }

    /// Records a new packet number. Call this only after the packet is authenticated.
    pub fn record(&mut self, counter: u64) {
        let tally = &mut self.tally;
        if counter >= tally.next {
            let gap = counter - tally.next;
            for skipped in counter - gap.min(Self::WINDOW)..counter {
                let (word, bit) = Self::place(skipped);
                self.seen[word] &= !bit;
            }
            if (1..=Self::OUTAGE).contains(&gap) && tally.arrived > 0 {
                tally.missing += gap;
            }
            tally.next = counter.saturating_add(1);
            tally.arrived += 1;
        } else if counter >= self.settled {
            tally.missing = tally.missing.saturating_sub(1);
            tally.arrived += 1;
        }
        let (word, bit) = Self::place(counter);
        self.seen[word] |= bit;
    }

    /// Counts packets that were already missing at the previous call as finally lost. Otherwise a
    /// relay could delay the data, forward the heartbeats, and make its path look free of loss.
    pub fn settle(&mut self) {
        let settled = std::mem::replace(&mut self.settling, self.tally.next);
        // Measure bursts only now, so that reordering is not counted as loss.
        let from = self.settled.max(self.tally.next.saturating_sub(Self::WINDOW));
        let mut run = from - self.settled;
        for counter in from..settled {
            if self.is_fresh(counter) {
                run += 1;
            } else if let gap @ 1..=Self::OUTAGE = std::mem::take(&mut run) {
                self.tally.bursts += 1;
                self.tally.squares += gap * gap;
            }
        }
        self.settled = settled;
    }

    fn place(counter: u64) -> (usize, u64) {
        ((counter / 64) as usize % Self::WORDS, 1 << (counter % 64))
    }
}

/// Moving averages of a path's loss rate and burst length, over about the last `MEMORY` packets. At
/// 5% loss in bursts of 20 packets, the default covers twenty bursts.
#[derive(Clone, Debug, Default)]
pub struct LossEstimate<const MEMORY: u32 = 8_000> {
    datagrams: f64,
    missing: f64,
    bursts: f64,
    /// Sum, over all lost packets, of the remaining duration of each one's burst, in seconds.
    left: f64,
}

impl<const MEMORY: u32> LossEstimate<MEMORY> {
    /// Starts from a prior: `datagrams` packets with this loss rate and remaining burst duration.
    pub fn assuming(datagrams: f64, loss: f64, burst_left: TimeDelta) -> Self {
        let missing = datagrams * loss;
        Self { datagrams, missing, bursts: 0.0, left: missing * burst_left.as_secs_f64() }
    }

    /// Adds the difference between two readings of the same counters, taken `elapsed` apart.
    pub fn update(&mut self, before: LossCounters, after: LossCounters, elapsed: TimeDelta) {
        // Signed, because a reordered packet reduces `missing`.
        let change = |before: u64, after: u64| after.wrapping_sub(before) as i64 as f64;
        let missing = change(before.missing, after.missing);
        let datagrams = (change(before.arrived, after.arrived) + missing).max(0.0);
        let spacing = elapsed.as_secs_f64() / datagrams.max(1.0);
        let keep = f64::from(MEMORY) / (f64::from(MEMORY) + datagrams);
        self.datagrams = self.datagrams * keep + datagrams;
        self.missing = (self.missing * keep + missing).max(0.0);
        self.bursts = self.bursts * keep + change(before.bursts, after.bursts).max(0.0);
        self.left =
            self.left * keep + change(before.squares, after.squares).max(0.0) / 2.0 * spacing;
    }

    /// The number of packets that the estimate is based on.
    pub fn evidence(&self) -> f64 {
        self.datagrams
    }

    /// The loss rate, from 0 to 1.
    pub fn loss(&self) -> f64 {
        (self.missing / self.datagrams.max(1.0)).min(1.0)
    }

    /// The mean burst length, in packets.
    pub fn burst(&self) -> f64 {
        if self.bursts > 0.0 { self.missing / self.bursts } else { 0.0 }
    }

    /// The mean remaining duration of a burst after a lost packet. It is half the burst duration if
    /// all bursts are equal, and the mean burst duration if they are exponentially distributed.
    pub fn burst_left(&self) -> TimeDelta {
        TimeDelta::from_secs(1).scaled(self.left / self.missing.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_is_fresh_once_and_only_within_the_window() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut meter, mut seen, mut next) =
            (ReplayWindow::new(0), std::collections::HashSet::new(), 0u64);
        for _ in 0..100_000 {
            let reach = if rng.u8(..) == 0 { 3_000 } else { 40 };
            let counter = (next + rng.u64(..reach)).saturating_sub(reach * 3 / 4);
            let fresh = !seen.contains(&counter) && counter + ReplayWindow::WINDOW >= next;
            assert_eq!(meter.is_fresh(counter), fresh, "{counter} with {next} next");
            if fresh {
                meter.record(counter);
                seen.insert(counter);
                next = next.max(counter + 1);
            }
        }
    }

    #[test]
    fn a_straggler_is_no_loss_until_it_has_settled() {
        let mut meter = ReplayWindow::new(0);
        [0, 3, 1].into_iter().for_each(|counter| meter.record(counter));
        meter.settle();
        meter.settle();
        meter.record(2);
        assert_eq!(
            meter.counters(),
            LossCounters { next: 4, arrived: 3, missing: 1, bursts: 1, squares: 1 }
        );
    }
}

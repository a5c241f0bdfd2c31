//! What a run of counters says: which are replays, and how many went missing.

use crate::TimeDelta;

/// Follows the counters of authentic datagrams from one writer.
#[derive(Clone, Debug)]
pub struct ReplayWindow {
    /// A bit for each of the last [`Self::WINDOW`] counters, in a ring.
    seen: [u64; Self::WORDS],
    /// Below this, a datagram is so far out of order that it counts as missing.
    settled: u64,
    settling: u64,
    tally: LossCounters,
}

/// Running totals of a [`ReplayWindow`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossCounters {
    /// One past the highest counter seen.
    pub next: u64,
    pub arrived: u64,
    /// Counters skipped, outages apart.
    pub missing: u64,
    /// The runs in which they were skipped, once [settled](Meter::settle).
    pub bursts: u64,
    /// The sum of the squares of those runs' lengths, which shows how long the long ones are.
    pub squares: u64,
}

impl ReplayWindow {
    const WORDS: usize = 16;
    const WINDOW: u64 = 64 * Self::WORDS as u64;
    /// A longer gap is a cut, which says nothing of how the path loses while it works.
    const OUTAGE: u64 = 768;

    pub fn new(first: u64) -> Self {
        let tally = LossCounters { next: first, ..LossCounters::default() };
        Self { seen: [0; Self::WORDS], settled: first, settling: first, tally }
    }

    pub fn counters(&self) -> LossCounters {
        self.tally
    }

    /// Whether `counter` is new. Cheap, so it comes before checking a tag.
    pub fn is_fresh(&self, counter: u64) -> bool {
        let (word, bit) = Self::place(counter);
        counter >= self.tally.next
            || (self.tally.next - counter <= Self::WINDOW && self.seen[word] & bit == 0)
    }

    /// Notes a fresh counter, once its datagram is known to be authentic.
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

    /// Stops waiting for what was overtaken before the previous call. Otherwise a relay could hold
    /// data back, pass the heartbeats on, and have its path look perfect.
    pub fn settle(&mut self) {
        let settled = std::mem::replace(&mut self.settling, self.tally.next);
        // Runs are measured only now, or each datagram that overtook others would count as one.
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

/// How a path has been losing, over about the last `MEMORY` datagrams. At 5% in bursts of 20, the
/// default holds twenty bursts.
#[derive(Clone, Debug, Default)]
pub struct LossEstimate<const MEMORY: u32 = 8_000> {
    datagrams: f64,
    missing: f64,
    bursts: f64,
    /// The sum, over the missing, of the seconds that each one's burst went on after it.
    left: f64,
}

impl<const MEMORY: u32> LossEstimate<MEMORY> {
    /// Starts as if `datagrams` had been seen to lose like this.
    pub fn assuming(datagrams: f64, loss: f64, burst_left: TimeDelta) -> Self {
        let missing = datagrams * loss;
        Self { datagrams, missing, bursts: 0.0, left: missing * burst_left.as_secs_f64() }
    }

    /// Takes in what happened between two readings of one meter, `elapsed` apart.
    pub fn update(&mut self, before: LossCounters, after: LossCounters, elapsed: TimeDelta) {
        // Signed, because a straggler takes back a loss.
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

    /// How many datagrams it rests on.
    pub fn evidence(&self) -> f64 {
        self.datagrams
    }

    /// The share lost.
    pub fn loss(&self) -> f64 {
        (self.missing / self.datagrams.max(1.0)).min(1.0)
    }

    /// The mean number lost in a row.
    pub fn burst(&self) -> f64 {
        if self.bursts > 0.0 { self.missing / self.bursts } else { 0.0 }
    }

    /// How long a burst goes on after a typical lost datagram: half its length if all are alike,
    /// and the whole mean if they are exponential.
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

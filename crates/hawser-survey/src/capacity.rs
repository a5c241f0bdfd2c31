//! The capacity of one direction of a path, from bursts that are a little too fast for it.

use std::collections::BTreeMap;

use crate::wire::BurstSeen;
use crate::{MILLI, quantile};

const FIRST_MBIT: f64 = 8.0;
const LEAST_MBIT: f64 = 1.0;
/// A burst has filled the link if it arrives at under this share of its rate.
const FULL_BELOW: f64 = 0.8;
/// The next burst is so many times faster than what has arrived of one that filled the link, and of one that did not.
const AFTER_FULL: f64 = 1.6;
const AFTER_NOT_FULL: f64 = 3.0;
/// Fades and jitter alone spread the bursts' rates by up to this share.
const LEAST_SWING: f64 = 0.25;

/// All bursts in one direction of one path.
#[derive(Default)]
pub struct Bursts(BTreeMap<u16, BurstSeen>);

pub struct Capacity {
    pub mbit: f64,
    /// Most bursts were too slow to fill the link.
    pub is_least: bool,
    /// The range of the middle half of the rates, as a share of their median.
    pub swing: f64,
    pub queue_ms: f64,
}

impl BurstSeen {
    fn sent_mbit(&self) -> f64 {
        f64::from(self.sent_bytes) * 8.0 / f64::from(self.sent_in)
    }

    /// A link that held the first datagrams back has not been faster than the sender.
    fn mbit(&self) -> f64 {
        f64::from(self.arrived_bytes) * 8.0 / f64::from(self.arrived_in.max(self.sent_in))
    }

    fn is_full(&self) -> bool {
        self.mbit() < FULL_BELOW * self.sent_mbit()
    }
}

impl Bursts {
    /// Keeps the latest news of each burst, once that is enough to give a rate.
    pub fn note(&mut self, seen: BurstSeen) {
        let is_news = self.0.get(&seen.id).is_none_or(|it| it.arrived_bytes < seen.arrived_bytes);
        if is_news && seen.sent_in >= 50 * MILLI {
            self.0.insert(seen.id, seen);
        }
    }

    pub fn next_mbit(&self) -> f64 {
        let after = |it: &BurstSeen| match it.is_full() {
            true => AFTER_FULL * it.mbit(),
            false => AFTER_NOT_FULL * it.mbit(),
        };
        // A fade or a dip of the rate may have hit the last one.
        let before = AFTER_FULL * quantile(self.0.values().rev().take(6).map(BurstSeen::mbit), 0.8);
        self.0.values().next_back().map_or(FIRST_MBIT, after).max(before).max(LEAST_MBIT)
    }

    /// `loss` is the share that the idle link loses briefly, and `beside_mbit` what the other probes take.
    pub fn capacity(&self, ceiling_mbit: f64, loss: f64, beside_mbit: f64) -> Option<Capacity> {
        let typical = quantile(self.0.values().map(BurstSeen::mbit), 0.75);
        let fastest = self.0.values().map(BurstSeen::sent_mbit).reduce(f64::max)?;
        let enough = (typical / FULL_BELOW).min(0.9 * fastest.min(ceiling_mbit));
        let telling = self.0.values().filter(|it| it.sent_mbit() >= enough);
        let rate = |share| quantile(telling.clone().map(BurstSeen::mbit), share);
        let swing = (rate(0.75) - rate(0.25)) / rate(0.5);
        let queues = telling.clone().map(|it| f64::from(it.queue) / 1e3);
        Some(Capacity {
            // What is lost after the bottleneck has used it too, and what is lost before it has not. If even the best
            // burst does not show which it is, half of the loss counts.
            mbit: (rate(0.5) / (1.0 - loss)).min(rate(1.0) / (1.0 - loss / 2.0)) + beside_mbit,
            is_least: 2 * telling.clone().filter(|it| it.is_full()).count()
                < telling.clone().count(),
            swing: if swing < LEAST_SWING { 0.0 } else { swing.min(0.9) },
            queue_ms: quantile(queues, 0.75),
        })
    }
}

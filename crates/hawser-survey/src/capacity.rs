//! The capacity of one direction of a path, from bursts that are a little too fast for it.

use std::collections::BTreeMap;

use crate::probes::{BURST_LASTS, PAIR_EVERY, STEADY_FROM, STEADY_MBIT, burst_start};
use crate::recording::Dip;
use crate::wire::BurstSeen;
use crate::{MILLI, Micros, quantile};

const FIRST_MBIT: f64 = 8.0;
const LEAST_MBIT: f64 = 1.0;
/// A burst has filled the link if it arrives at under this share of its rate.
const FULL_BELOW: f64 = 0.8;
/// The next burst is so many times faster than what has arrived of one that filled the link, and of one that did not.
const AFTER_FULL: f64 = 1.6;
const AFTER_NOT_FULL: f64 = 3.0;
/// So some burst on the way up has from this share of a link's rate to `FULL_BELOW`.
const SLOW_FROM: f64 = 0.25;
/// Fades and jitter alone spread the bursts' rates by up to this share.
const LEAST_SWING: f64 = 0.25;
/// A burst shows a dip if it has under this share of the lowest rate that the link's swing explains.
const DIP_BELOW: f64 = 0.85;
/// A full link leaves gaps between the probes that are kept: of up to this long, plus the time that it needs for `GAP_BITS`.
const GAP: Micros = 5 * MILLI;
const GAP_BITS: f64 = 12_000.0;

/// All bursts in one direction of one path.
#[derive(Clone, Default)]
pub struct Bursts(BTreeMap<u16, BurstSeen>);

pub struct Capacity {
    pub mbit: f64,
    /// What the link had to spare for a usual burst.
    spare_mbit: f64,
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
    fn lasted(&self) -> f64 {
        f64::from(self.arrived_in.max(self.sent_in))
    }

    fn mbit(&self) -> f64 {
        f64::from(self.arrived_bytes) * 8.0 / self.lasted()
    }

    /// The part of its rate that it took from the steady probes, since a queue that grows spreads those out too.
    fn borrowed_mbit(&self) -> f64 {
        STEADY_MBIT * (1.0 - f64::from(self.sent_in) / self.lasted())
    }

    /// What the link had to spare beside the steady probes.
    fn spare_mbit(&self) -> f64 {
        (self.mbit() - self.borrowed_mbit()).max(f64::EPSILON)
    }

    /// Its rate in the time that no fade or run took, since those are replayed by themselves. `times` are those of the
    /// probes that have arrived.
    fn unfaded_mbit(&self, times: &[Micros]) -> f64 {
        let gaps = self.meanwhile(times).windows(2).map(|it| f64::from(it[1] - it[0]));
        let faded: f64 = gaps.filter(|&it| it > f64::from(GAP) + GAP_BITS / self.mbit()).sum();
        let lasted = f64::from(self.sent_in);
        (self.mbit() * lasted / (lasted - faded).max(1.0)).min(self.sent_mbit())
    }

    /// The part of that rate that it took from the steady probes by pushing them out of a full queue.
    fn displaced_mbit(&self, times: &[Micros]) -> f64 {
        let kept = self.meanwhile(times).len() as f64 / f64::from(2 * BURST_LASTS / PAIR_EVERY);
        let kept_but_for_fades = (kept * self.unfaded_mbit(times) / self.mbit()).min(1.0);
        (STEADY_MBIT - self.borrowed_mbit()) * (1.0 - kept_but_for_fades)
    }

    fn meanwhile<'a>(&self, times: &'a [Micros]) -> &'a [Micros] {
        let start = burst_start(self.id);
        let [from, to] = [start, start.saturating_add(BURST_LASTS)]
            .map(|at| times.partition_point(|&it| it < at));
        &times[from..to]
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
        // Behind a shared queue one burst may be lucky. A path that leapt then would keep the others' shares.
        let was_full = self.0.values().rev().skip(1).take_while(|it| it.is_full()).nth(1).is_some();
        let after = |it: &BurstSeen| match was_full || it.is_full() {
            true => AFTER_FULL * it.mbit(),
            false => AFTER_NOT_FULL * it.mbit(),
        };
        // A fade or a dip of the rate may have hit the last one.
        let before = AFTER_FULL * quantile(self.0.values().rev().take(6).map(BurstSeen::mbit), 0.8);
        self.0.values().next_back().map_or(FIRST_MBIT, after).max(before).max(LEAST_MBIT)
    }

    /// When the first burst began that took a good part of a link of `mbit`, but that an idle one has room for.
    pub fn slow_burst(&self, mbit: f64, until: Micros) -> Option<Micros> {
        let is_slow = |it: &&BurstSeen| (SLOW_FROM..FULL_BELOW).contains(&(it.sent_mbit() / mbit));
        self.before(until).find(is_slow).map(|it| burst_start(it.id))
    }

    /// The times in which the link was slower than `usual` explains. Each burst stands for the time that is nearest to
    /// it, and the worst of the first ones for the trace's start.
    pub fn dips(&self, usual: &Capacity, times: &[Micros], until: Micros) -> Vec<Dip> {
        let displaced = quantile(self.before(until).map(|it| it.displaced_mbit(times)), 0.5);
        let least = DIP_BELOW * (1.0 - usual.swing) * (usual.spare_mbit - displaced);
        let (mut rates, mut mbit) = (BTreeMap::new(), f64::INFINITY);
        for burst in self.before(until) {
            let own = burst.unfaded_mbit(times);
            let spare = own - burst.borrowed_mbit() - burst.displaced_mbit(times);
            // A burst that did not fill the link shows no fall, and no more of a rise than its own rate.
            mbit = if own < FULL_BELOW * burst.sent_mbit() { spare } else { mbit.max(spare) };
            let at_ms = burst_start(burst.id).saturating_sub(STEADY_FROM) / MILLI;
            rates.entry(at_ms).and_modify(|it| *it = mbit.min(*it)).or_insert(mbit);
        }
        let (mut dips, mut from_ms) = (Vec::new(), 0);
        for (&at_ms, &mbit) in &rates {
            let next = rates.range(at_ms + 1..).next();
            let until_ms = next.map_or((until - STEADY_FROM) / MILLI, |it| at_ms.midpoint(*it.0));
            if mbit < least {
                dips.push(Dip { from_ms, until_ms, mbit: crate::tenths(mbit).max(0.1) });
            }
            from_ms = until_ms;
        }
        dips
    }

    fn before(&self, until: Micros) -> impl Iterator<Item = &BurstSeen> {
        self.0.values().filter(move |it| burst_start(it.id) < until - BURST_LASTS)
    }

    /// `loss` is the share that the idle link loses briefly.
    pub fn capacity(&self, ceiling_mbit: f64, loss: f64) -> Option<Capacity> {
        let typical = quantile(self.0.values().map(BurstSeen::mbit), 0.75);
        let fastest = self.0.values().map(BurstSeen::sent_mbit).reduce(f64::max)?;
        let enough = (typical / FULL_BELOW).min(0.9 * fastest.min(ceiling_mbit));
        let telling = self.0.values().filter(|it| it.sent_mbit() >= enough);
        let rate = |share| quantile(telling.clone().map(BurstSeen::spare_mbit), share);
        let swing = (rate(0.75) - rate(0.25)) / rate(0.5);
        // A few samples of a rate that swings can have their median far above their mean.
        let mean = telling.clone().map(BurstSeen::spare_mbit).sum::<f64>()
            / telling.clone().count() as f64;
        let usual = if swing < LEAST_SWING { rate(0.5) } else { rate(0.5).min(mean) };
        let queues = telling.clone().map(|it| f64::from(it.queue) / 1e3);
        Some(Capacity {
            // What is lost after the bottleneck has used it too, and what is lost before it has not. If even the best
            // burst does not show which it is, half of the loss counts.
            mbit: (usual / (1.0 - loss)).min(rate(1.0) / (1.0 - loss / 2.0)) + STEADY_MBIT,
            spare_mbit: usual,
            is_least: 2 * telling.clone().filter(|it| it.is_full()).count()
                < telling.clone().count(),
            swing: if swing < LEAST_SWING { 0.0 } else { swing.min(0.9) },
            queue_ms: quantile(queues, 0.75),
        })
    }
}

//! Checks on random networks that the default policy is never much worse than plain copies.
//!
//! Each network is played under both policies. If the default misses more, the network is played
//! again on fresh seeds, and only those runs decide. One unlucky run therefore counts for nothing.

use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;

use hawser_proto::Policy;
use rayon::prelude::*;
use serde::Serialize;

use super::draw_network;
use crate::report::Report;
use crate::scenario::Scenario;
use crate::seed::Seed;

/// A network is *worse* if the default misses over this many times what copies miss.
const WORSE_FACTOR: f64 = 1.25;
/// The share of networks that may be worse.
const MAX_WORSE_SHARE: f64 = 0.01;
/// No network may be worse by this factor.
const MAX_FACTOR: f64 = 5.0;
/// Copies count as missing at least this share, so that a factor exists when they miss nothing. It
/// is a tenth of what the promise of 99.9% allows.
const MIN_MISSED_SHARE: f64 = 1e-4;
/// How many standard deviations of noise the excess must have.
const MIN_SIGMAS: f64 = 3.0;
/// The fresh seeds on which a suspect network is played.
const FRESH_SEEDS: u64 = 4;
/// How many of the worse networks the text lists.
const LISTED: usize = 20;

/// The result of comparing the two policies on many networks.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    /// At most 1 network in 100 is worse, none by a factor of five, and none is `broken`.
    pub pass: bool,
    /// How many networks were played.
    pub networks: u64,
    /// The networks on which the default is worse by over a quarter and beyond noise, worst first.
    pub worse: Vec<Worse>,
    /// The networks on which a run panicked or breached a safety promise.
    pub broken: Vec<u64>,
    /// A scenario file of the first broken run, or else of the worst network.
    pub replay: Option<String>,
}

/// One network on which the default policy is worse.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Worse {
    /// The seed that the network is drawn from.
    pub network: u64,
    /// `default_missed` divided by `copies_missed`, which counts as 1 in 10,000 at least.
    pub factor: f64,
    /// The share of messages that the default policy missed.
    pub default_missed: f64,
    /// The share that copies missed.
    pub copies_missed: f64,
    /// The scenario's seed in the run with the largest excess.
    pub seed: u64,
}

/// Compares the policies on the network of each of `seeds`. `progress` is called after each.
pub fn against_copies(seeds: Range<u64>, progress: impl Fn() + Sync) -> Comparison {
    let compare = |network| {
        let finding = compare(network);
        progress();
        finding.transpose()
    };
    let findings: Vec<_> = seeds.clone().into_par_iter().filter_map(compare).collect();
    let mut worse = Vec::from_iter(findings.iter().flatten().copied());
    worse.sort_by(|a, b| b.factor.total_cmp(&a.factor));
    let broken = Vec::from_iter(findings.iter().filter_map(|finding| finding.err()));

    let networks = seeds.end - seeds.start;
    let worst = worse.first().map(|w| Run { network: w.network, seed: w.seed, policy: None });
    Comparison {
        pass: broken.is_empty()
            && worse.len() as f64 <= MAX_WORSE_SHARE * networks as f64
            && worse.iter().all(|worse| worse.factor < MAX_FACTOR),
        networks,
        replay: broken.first().copied().or(worst).map(|run| run.scenario().to_string()),
        worse,
        broken: broken.iter().map(|run| run.network).collect(),
    }
}

/// Returns how the default is worse on one network, if it is. The error is a broken run.
fn compare(network: u64) -> Result<Option<Worse>, Run> {
    let first = Misses::play(network, network)?;
    if first.excess() <= 0.0 {
        return Ok(None);
    }
    let (mut sum, mut largest) = (Misses::default(), (f64::MIN, network));
    for attempt in 0..FRESH_SEEDS {
        // Short, to read well in a file.
        let seed = Seed(network).child(attempt).rng().u64(..1_000_000_000);
        let misses = Misses::play(network, seed)?;
        if misses.excess() > largest.0 {
            largest = (misses.excess(), seed);
        }
        sum.sent += misses.sent;
        sum.slots.extend(misses.slots);
    }
    let [default_missed, copies_missed] = sum.shares();
    let (factor, seed) = (sum.factor(), largest.1);
    Ok(sum.is_worse().then_some(Worse { network, factor, default_missed, copies_missed, seed }))
}

/// One run of one network.
#[derive(Clone, Copy, Debug)]
struct Run {
    network: u64,
    seed: u64,
    policy: Option<Policy>,
}

impl Run {
    fn scenario(self) -> Scenario {
        let mut scenario = Scenario { seed: self.seed, ..draw_network(self.network) };
        scenario.transport.policy = self.policy;
        scenario
    }

    /// Fails if the run panics or breaches a safety promise.
    fn play(self) -> Result<Report, Self> {
        let report = catch_unwind(|| crate::run(&self.scenario()).report);
        report.ok().filter(|report| report.breaches == 0).ok_or(self)
    }
}

/// What the two policies missed of the same messages.
#[derive(Debug, Default)]
struct Misses {
    sent: u64,
    /// The misses of the default and of copies, in each 100 ms slot of the timeline.
    slots: Vec<[f64; 2]>,
}

impl Misses {
    fn play(network: u64, seed: u64) -> Result<Self, Run> {
        let default = Run { network, seed, policy: None }.play()?;
        let copies = Run { network, seed, policy: Some(Policy::Copies) }.play()?;
        let slots = default.timeline.iter().zip(&copies.timeline);
        let slots = slots.map(|(default, copies)| [default.missed as f64, copies.missed as f64]);
        Ok(Self { sent: default.sent, slots: slots.collect() })
    }

    fn shares(&self) -> [f64; 2] {
        [0, 1].map(|policy| self.slots.iter().map(|s| s[policy]).sum::<f64>() / self.sent as f64)
    }

    fn factor(&self) -> f64 {
        let [default, copies] = self.shares();
        default / copies.max(MIN_MISSED_SHARE)
    }

    /// How many more messages the default missed.
    fn excess(&self) -> f64 {
        self.slots.iter().map(|[default, copies]| default - copies).sum()
    }

    /// Misses come in bursts, so the unit of noise is a slot and not a message. If the policies were
    /// equally good, each slot's difference would have a random sign, and the variance of their sum
    /// would be the sum of their squares (the paired permutation test).
    fn is_worse(&self) -> bool {
        let variance: f64 = self.slots.iter().map(|[a, b]| (a - b).powi(2)).sum();
        self.factor() > WORSE_FACTOR && self.excess() > MIN_SIGMAS * variance.sqrt()
    }
}

/// The summary is all comments, so that the whole text is a scenario file.
impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (verdict, count) = (if self.pass { "PASS" } else { "FAIL" }, self.worse.len());
        let networks = self.networks;
        write!(f, "# {verdict}: on {count} of {networks} networks the default misses more than ")?;
        write!(f, "copies, by over a quarter and beyond noise")?;
        if !self.broken.is_empty() {
            write!(f, "\n# A run panicked or breached a promise on networks {:?}", self.broken)?;
        }
        if let Some(worst) = self.worse.first() {
            let far = self.worse.iter().filter(|worse| worse.factor >= MAX_FACTOR).count();
            write!(f, "\n# The worst factor is {:.1}; {far} reach {MAX_FACTOR}", worst.factor)?;
            write!(f, "\n#\n#  network   factor    default     copies")?;
        }
        for worse in self.worse.iter().take(LISTED) {
            let Worse { network, factor, .. } = worse;
            let [default, copies] = [worse.default_missed, worse.copies_missed].map(|s| s * 100.0);
            write!(f, "\n# {network:>8} {factor:>8.1} {default:>9.4}% {copies:>9.4}%")?;
        }
        self.replay.iter().try_for_each(|file| write!(f, "\n#\n{file}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 400 slots of 200 messages, of which the first `count` have these misses.
    fn misses(count: usize, misses: [f64; 2]) -> Misses {
        let slots = (0..400).map(|slot| if slot < count { misses } else { [0.0; 2] });
        Misses { sent: 80_000, slots: slots.collect() }
    }

    #[test]
    fn worse_means_by_over_a_quarter_and_in_more_than_a_few_bursts() {
        assert!(misses(100, [13.0, 10.0]).is_worse());
        assert!(!misses(400, [12.0, 10.0]).is_worse());
        assert!(!misses(100, [10.0, 13.0]).is_worse());
        assert!(!misses(3, [200.0, 10.0]).is_worse());
        assert!(misses(12, [200.0, 10.0]).is_worse());
    }

    #[test]
    fn copies_that_miss_nothing_give_a_finite_factor() {
        assert!((misses(20, [4.0, 0.0]).factor() - 10.0).abs() < 1e-9);
    }
}

//! Tells the losses that go by datagrams from fades, which go by time.
//!
//! A *run* of datagrams is replayed by count, since by time it would cost faster traffic far more. But that forgets when
//! it came, and how long the worst was. So a loss stays in its trace, as a fade, unless its like are shown to be runs.
//!
//! The probes go in pairs. Each end of a run *splits* a pair half of the time, and that of a fade hardly ever.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::quantile;
use crate::recording::Runs;

/// Fewer can be chance.
const LEAST_SPLITS: usize = 4;
/// Losses hide fades among them if their splits are so many standard deviations too few.
const TOO_FEW: f64 = 3.0;

/// The milliseconds of a trace in which it lost every probe.
pub type Loss = Range<usize>;

/// Those of a path's `own` losses that are runs. `others` has each other path's losses in the same direction.
pub fn runs(own: &[Loss], others: &[&[Loss]]) -> Vec<Loss> {
    // Losses are alike if their lengths have the same number of bits.
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    own.iter().for_each(|it| classes.entry(it.len().ilog2()).or_default().push(it.clone()));
    let (mut runs, mut has_longer_runs) = (Vec::new(), false);
    for class in classes.into_values().rev() {
        let (count, split) = (class.len(), class.iter().map(splits).sum::<usize>());
        has_longer_runs |= split >= LEAST_SPLITS && 2 * split > count;
        let has_fades = (split as f64) < count as f64 - TOO_FEW * (count as f64).sqrt();
        runs.extend(class.into_iter().filter(|it| {
            has_longer_runs
                && (splits(it) > 0 || !has_fades)
                && !others.iter().any(|other| shares_a_fade(it, other))
        }));
    }
    runs
}

fn splits(loss: &Loss) -> usize {
    loss.start % 2 + loss.end % 2
}

/// Whether the time in which both lose looks like a fade. Either may have a run at its edge.
fn shares_a_fade(loss: &Loss, other: &[Loss]) -> bool {
    let later = &other[other.partition_point(|it| it.end <= loss.start)..];
    let mut overlapping = later.iter().take_while(|it| it.start < loss.end);
    overlapping.any(|it| splits(&(it.start.max(loss.start)..it.end.min(loss.end))) == 0)
}

impl Runs {
    /// Sums up the `runs` that were seen in `watched_ms`.
    pub(crate) fn of(runs: &[Loss], watched_ms: usize) -> Option<Self> {
        let lengths = || runs.iter().map(|it| it.len() as f64);
        let (lost, median) = (lengths().sum::<f64>(), quantile(lengths(), 0.5));
        (!runs.is_empty()).then(|| Self {
            loss: lost / watched_ms as f64,
            datagrams: lost / runs.len() as f64,
            are_alike: quantile(lengths(), 0.75) - quantile(lengths(), 0.25) < 0.4 * median,
        })
    }
}

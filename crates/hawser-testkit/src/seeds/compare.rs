//! Holds a figure against its values in the [record](super::record).

use super::statistics::{chance_of_ranking_so_high, mean};
use super::{Figure, Kind, WORST_FACTOR};

/// A figure is really worse if luck would make it so bad less often than this.
const FALSE_ALARM: f64 = 1e-4;
/// Below this chance, more seeds are played before the figure is judged.
const DOUBT: f64 = 0.05;
/// The share by which the figure of an open bug may get worse, since any change moves it a little.
const SLACK: f64 = 0.02;

/// One figure in each run, and in the record. All are turned so that higher is worse.
pub struct Comparison<'a> {
    figure: &'a Figure,
    new: Vec<f64>,
    /// Those, less their slack.
    forgiven: Vec<f64>,
    /// In rising order.
    old: Vec<f64>,
}

impl<'a> Comparison<'a> {
    pub fn new(runs: &[&'a Figure], recorded: &[f64]) -> Self {
        let figure = runs[0];
        let mut old = Vec::from_iter(recorded.iter().map(|&it| figure.kind.turned(it)));
        old.sort_by(f64::total_cmp);
        let new = runs.iter().map(|it| it.kind.turned(it.value)).collect();
        let forgiven = runs.iter().map(|it| it.kind.turned(forgiven(it))).collect();
        Self { figure, new, forgiven, old }
    }

    fn chance(&self) -> f64 {
        chance_of_ranking_so_high(&self.forgiven, &self.old)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.chance() <= DOUBT
    }

    /// How the figure is really worse than the record, if it is.
    pub fn worsening(&self) -> Option<String> {
        let chance = self.chance();
        (chance <= FALSE_ALARM).then(|| {
            let [new, old] = [&self.new, &self.old].map(|it| self.figure.kind.turned(mean(it)));
            format!("is {new:.6} for the record's {old:.6}, which has a chance of {chance:.0e}")
        })
    }

    /// What else is wrong with a figure that the bug `id` frees from its limit.
    pub fn fault_as_open_bug(&self, id: &str) -> Option<String> {
        let kind = self.figure.kind;
        let limit = kind.turned(self.figure.limit);
        let (median, worst) = (self.old[self.old.len() / 2], self.old[self.old.len() - 1]);
        // Ranks cannot tell how bad the worst run is. A tail that few runs have shown may be far longer.
        let tail = self.old.iter().filter(|&&it| it > median).count().max(1) as f64;
        let bound = limit.max(median + (WORST_FACTOR + 24.0 / tail) * (worst - median));
        let much_worse = |value| kind.turned(kind.much_worse_than(kind.turned(value)));
        if worst <= limit {
            Some(format!("keeps its limit on every recorded seed, so {id} does not excuse it"))
        } else if self.forgiven.iter().any(|&it| it > bound) {
            Some(format!("breaks {:.6} on one seed, which is worse than {id}", kind.turned(bound)))
        } else if self.is_always_beyond_luck(|value| value <= limit) {
            Some(format!("passes on every seed, so {id} is fixed. Remove its mark"))
        } else if self.is_always_beyond_luck(|value| much_worse(value) < median) {
            Some(format!("is far better than the record of {id}, so record it anew"))
        } else {
            None
        }
    }

    fn is_always_beyond_luck(&self, holds: impl Fn(f64) -> bool) -> bool {
        let marks = |values: &[f64]| Vec::from_iter(values.iter().map(|&it| holds(it).into()));
        self.new.iter().all(|&it| holds(it))
            && chance_of_ranking_so_high(&marks(&self.new), &marks(&self.old)) <= FALSE_ALARM
    }
}

fn forgiven(&Figure { kind, value, .. }: &Figure) -> f64 {
    match kind {
        Kind::Share | Kind::ShareOfEachRun => value + SLACK * value.min(1.0 - value),
        Kind::AtLeast => value + SLACK * value.abs(),
        Kind::AtMost => value - SLACK * value.abs(),
        Kind::NoWorse { slack } => (value - slack).max(0.0),
    }
}

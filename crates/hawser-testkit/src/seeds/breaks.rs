//! Counts the runs that break a limit which luck can break, and holds that count against the record.

use super::statistics::{chance_of_ranking_so_high, mean};
use super::{Figure, Stated, record};

/// With fewer runs in the record, a rare break cannot be told from a frequent one. The limit then stands.
const LEAST_RECORDED: usize = 64;
/// Only the few figures that break at all are tested, so each may take a larger chance than other figures.
const FALSE_ALARM: f64 = 2e-3;

/// For each run of a figure and each in the record, one if it broke the limit, and else zero.
pub struct Breaks {
    new: Vec<f64>,
    old: Vec<f64>,
    /// The limit, or the record's worst value if that breaks it.
    worst: f64,
}

impl Breaks {
    /// There are none to count if the figure is judged in another way.
    pub fn of(stated: &Stated, recorded: &record::Figures) -> Option<Self> {
        let figure @ &Figure { kind, limit, .. } = stated[0].1;
        let runs = record::runs(recorded);
        (figure.may_break_by_luck && !figure.is_compared() && runs >= LEAST_RECORDED).then(|| {
            let mark = |value| f64::from(kind.breaks(value, limit));
            // The record leaves out a figure that always kept its limit.
            let old = recorded.get(&figure.name).into_iter().flatten();
            let worst = old.clone().fold(limit, |a, &b| if kind.breaks(b, a) { b } else { a });
            let mut old = Vec::from_iter(old.map(|&value| mark(value)));
            old.resize(runs, 0.0);
            Self { new: stated.iter().map(|(_, it)| mark(it.value)).collect(), old, worst }
        })
    }

    pub fn count(&self) -> f64 {
        self.new.iter().sum()
    }

    /// The count that the record leads one to expect.
    pub fn expected(&self) -> f64 {
        mean(&self.old) * self.new.len() as f64
    }

    pub fn fault(&self, stated: &Stated) -> Option<String> {
        let &Figure { kind, limit, .. } = stated[0].1;
        let (count, runs) = (self.count(), self.new.len());
        let worst = kind.much_worse_than(self.worst);
        let on_own = stated.iter().any(|(run, it)| run.is_own && kind.breaks(it.value, limit));
        if on_own && self.expected() == 0.0 {
            // A file often shows the bug that it was kept for on that seed alone.
            Some(format!("breaks {limit} on its own seed, and on none of the record"))
        } else if limit != 0.0 && stated.iter().any(|(_, it)| kind.breaks(it.value, worst)) {
            Some(format!("breaks {worst:.6} on the worst seed"))
        } else if chance_of_ranking_so_high(&self.new, &self.old) <= FALSE_ALARM {
            let expected = self.expected();
            Some(format!(
                "breaks {limit} on {count} of {runs} seeds, for the record's {expected:.1}"
            ))
        } else {
            None
        }
    }
}

//! How much a run has missed, and how far that may be chance.

use hawser_sim::report::Report;

/// A bound lies so many standard errors from the share that was seen.
const ERRORS: f64 = 2.0;

/// A share of the messages that missed their deadline.
///
/// Misses come in rare events, such as two fades that meet. So the share's variance is the sum of the events' squares:
/// one large event says far less than many small ones.
#[derive(Clone, Copy, Default)]
pub struct Misses {
    pub share: f64,
    variance: f64,
}

impl Misses {
    /// Each event is given as the share of all messages that it cost.
    pub fn of_events(events: impl Iterator<Item = f64>) -> Self {
        events.map(|share| Self { share, variance: share * share }).fold(Self::default(), Self::and)
    }

    /// A stream that never came up has missed everything.
    pub fn of_run(report: &Report) -> Self {
        if report.epochs == 0 {
            return Self { share: 1.0, variance: 0.0 };
        }
        let sent = report.sent.max(1) as f64;
        Self::of_events(report.timeline.iter().map(|it| it.missed as f64 / sent))
    }

    /// The misses of both causes.
    pub fn and(self, other: Self) -> Self {
        Self {
            share: (self.share + other.share).min(1.0),
            variance: self.variance + other.variance,
        }
    }

    pub fn mean(runs: &[Self]) -> Self {
        let count = runs.len() as f64;
        let part =
            |it: &Self| Self { share: it.share / count, variance: it.variance / (count * count) };
        runs.iter().map(part).fold(Self::default(), Self::and)
    }

    /// The most that the same links are likely to miss in the long run. It is up to three times the share.
    pub fn most(self) -> f64 {
        (self.share + ERRORS * self.variance.sqrt()).min(1.0)
    }

    /// The least, which is lower by the same factor.
    pub fn least(self) -> f64 {
        if self.share > 0.0 { self.share * self.share / self.most() } else { 0.0 }
    }
}

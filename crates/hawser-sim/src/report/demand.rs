//! The figures that a run is held to, apart from safety.

use super::Report;

/// One figure of a run, and its limit.
#[derive(Clone, Debug, PartialEq)]
pub struct Demand {
    /// A key of `[expect]` or the name of a lapse. For an `also` stream, `also.NAME.` comes first.
    pub key: String,
    /// What the run achieved.
    pub value: f64,
    /// What it had to.
    pub limit: Limit,
}

/// The limit of a [`Demand`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Limit {
    /// The figure must reach this.
    Least(f64),
    /// It may not be over this.
    Most(f64),
}

impl Demand {
    /// Whether the figure is beyond its limit.
    pub fn is_broken(&self) -> bool {
        match self.limit {
            Limit::Least(least) => self.value < least,
            Limit::Most(most) => self.value > most,
        }
    }
}

impl Report {
    /// Holds the main streams, or the `also` streams of this name, to a limit. If they break it, the
    /// run fails for this `reason`.
    pub(crate) fn demand(
        &mut self,
        also: Option<&str>,
        (key, value, limit): (&str, f64, Limit),
        reason: String,
    ) {
        let key = also.map_or(key.to_owned(), |name| format!("also.{name}.{key}"));
        if self.demands.push_mut(Demand { key, value, limit }).is_broken() {
            self.fail_in(also, reason);
        }
    }

    pub(super) fn fail_in(&mut self, also: Option<&str>, reason: String) {
        self.fail(also.map_or(String::new(), |name| format!("also.{name}: ")) + &reason);
    }
}

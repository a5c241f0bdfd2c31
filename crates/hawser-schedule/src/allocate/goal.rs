//! What one stream asks of the planner.

use super::budget::Allowance;
use crate::Redundancy;

#[derive(Clone, Copy, Debug)]
pub struct Goal {
    pub redundancy: Redundancy,
    /// It has high priority.
    pub urgent: bool,
    /// The other streams together send more than it does.
    pub is_minority: bool,
    /// Its part of all the streams' rate.
    pub share: f64,
    /// Its symbols in a second.
    pub symbol_rate: f64,
    /// The mean for its recent messages. A message is lost if any of its symbols is.
    pub symbols_per_message: f64,
    /// Its frames come at a steady interval, and some of its repeats ride with them.
    pub is_steady: bool,
    /// See [`is_rate_test`](super::is_rate_test).
    pub tests_rate: bool,
    pub allowance: Allowance,
}

impl Goal {
    /// Whether the operator has said neither what it may cost nor what it may miss.
    pub fn has_no_limit(&self) -> bool {
        self.redundancy.budget.is_none() && self.redundancy.target_miss.is_none()
    }
}

#[cfg(test)]
impl Goal {
    /// A fast stream of normal priority that has its connection to itself.
    pub fn example(redundancy: Redundancy) -> Self {
        Self {
            redundancy,
            urgent: false,
            is_minority: false,
            share: 1.0,
            symbol_rate: 2_000.0,
            symbols_per_message: 1.0,
            is_steady: false,
            tests_rate: false,
            allowance: Allowance::UNLIMITED,
        }
    }
}

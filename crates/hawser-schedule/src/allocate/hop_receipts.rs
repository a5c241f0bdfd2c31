//! Where [hop repairs](crate::hop_repair) are asked for, and where they take the place of blind ones.

use hawser_wire::format::hop_receipt::KnownSymbols;
use hawser_wire::{Time, TimeDelta};

use super::estimate::PathEstimate;
use super::planner::{LONG_WINDOW, Loads, Planner};
use crate::hop_repair::{CLEAN_HOP, MAX_OPEN};

/// A path that fails more often than this keeps its blind repairs, and is no reason for another to give them up.
const HEAVY_FAILURE: f64 = 0.2;
/// The path that a cut would load most skips nothing for so long in each period, so that its rate stays known.
const RATE_TEST: TimeDelta = TimeDelta::from_millis(700);
const RATE_TEST_PERIOD: TimeDelta = TimeDelta::from_secs(8);

/// Whether a stand-in's rate is being tested. All the connections of a host do that together, as after a cut.
pub fn is_rate_test(now: Time) -> bool {
    now.as_nanos() % RATE_TEST_PERIOD.as_nanos() < RATE_TEST.as_nanos()
}

/// What a path does with its hop receipts.
#[derive(Clone, Copy)]
pub struct Receipts {
    pub may_skip: bool,
    /// They come in time, so the path needs no blind repairs.
    pub replace_repairs: bool,
}

impl Planner<'_> {
    /// The hop receipts that `path` asks for, if any.
    pub fn receipts(&self, loads: &Loads, path: &PathEstimate) -> Option<Receipts> {
        if !self.may_use_receipts(path) {
            return None;
        }
        let has_copy =
            |it: &PathEstimate| it.failure() < HEAVY_FAILURE && loads[it.index].is_whole();
        let has_partner = self.usable().any(|other| other.index != path.index && has_copy(other));
        // A relay knows nothing of congestion. With no other copy it could skip nothing, and would only add to the queue.
        if !has_partner && (path.congested || path.has_queued) {
            return None;
        }
        let is_stand_in = self.paths[0].is_active()
            && self.usable().nth(1).is_some_and(|it| it.index == path.index);
        Some(Receipts {
            may_skip: !(is_stand_in && (self.goal.tests_rate || path.has_queued)),
            // A hop has time for only a repair or two. That is enough if another path must have lost the symbol too.
            replace_repairs: has_partner
                && has_copy(path)
                && path.hop_timeout.is_some_and(|it| it <= path.window.last_chance)
                && self.goal.redundancy.target_miss.is_none(),
        })
    }

    /// The path must lose packets, and a receipt and a relay must have room for the stream's live symbols. A budget could
    /// not hold back a relay's repairs.
    fn may_use_receipts(&self, path: &PathEstimate) -> bool {
        let symbols_in = |time: TimeDelta| self.goal.symbol_rate * time.as_secs_f64();
        path.loss >= CLEAN_HOP
            && self.goal.redundancy.budget.is_none()
            && self.goal.redundancy.hop_receipts != Some(false)
            && path.window.duration <= LONG_WINDOW
            && symbols_in(path.window.duration) <= MAX_OPEN as f64
            && symbols_in(path.window.duration + path.delay) <= f64::from(KnownSymbols::SPAN)
    }
}

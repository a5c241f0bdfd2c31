//! Where [hop repairs](crate::hop_repair) are asked for, and where they take the place of blind ones.

use hawser_wire::format::hop_receipt::KnownSymbols;
use hawser_wire::{Time, TimeDelta};

use super::allocation::{Allocation, LONG_WINDOW, Share};
use super::estimate::PathEstimate;
use super::ratios::Goal;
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

/// Asks for hop receipts on the lossy paths, and takes the blind repairs from those on which they come in time.
pub fn use_hop_receipts(goal: Goal, paths: &[PathEstimate], allocations: &mut [Allocation]) {
    // A budget could not hold back a relay's repairs.
    if goal.redundancy.budget.is_some() || goal.redundancy.hop_receipts == Some(false) {
        return;
    }
    let mut usable = paths.iter().filter(|path| !path.is_down());
    let stand_in = usable.nth(1).filter(|_| paths[0].is_active()).map(|path| path.index);
    for path in paths.iter().filter(|path| may_use_receipts(goal, path)) {
        let is_tested = stand_in == Some(path.index) && (goal.tests_rate || path.has_queued);
        let has_partner = paths.iter().any(|other| {
            other.index != path.index
                && !other.is_down()
                && other.failure() < HEAVY_FAILURE
                && allocations[other.index].copies == Share::ALL
        });
        // A relay knows nothing of congestion. With no other copy it could skip nothing, and would only add to the queue.
        if !has_partner && (path.congested || path.has_queued) {
            continue;
        }
        let allocation = &mut allocations[path.index];
        (allocation.hop_receipts, allocation.may_skip) = (true, !is_tested);
        // A hop has time for only a repair or two. That is enough if another path must have lost the symbol too.
        if has_partner
            && allocation.copies == Share::ALL
            && path.failure() < k!("p.heavy", HEAVY_FAILURE, 0.1)
            && path.hop_timeout.is_some_and(|it| it <= path.window.last_chance)
            && goal.redundancy.target_miss.is_none()
        {
            (allocation.sparse, allocation.dense, allocation.recoded) = (0.0, 0.0, 0.0);
            (allocation.staggered, allocation.repeats) = (false, false);
            (allocation.delegated, allocation.packet_gap) = (None, None);
        }
    }
}

/// The path must lose packets, and a receipt and a relay must have room for the stream's live symbols.
fn may_use_receipts(goal: Goal, path: &PathEstimate) -> bool {
    let symbols_in = |time: TimeDelta| goal.symbol_rate * time.as_secs_f64();
    path.loss >= CLEAN_HOP
        && path.window.duration <= LONG_WINDOW
        && symbols_in(path.window.duration) <= MAX_OPEN as f64
        && symbols_in(path.window.duration + path.delay) <= f64::from(KnownSymbols::SPAN)
}

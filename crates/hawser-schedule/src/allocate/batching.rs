//! How far a path's redundancy may move in time, so that it leaves in fewer sends.
//!
//! `journal/decisions/fewer-runs.md` has the measurements.

use hawser_wire::TimeDelta;

use super::allocation::{Allocation, Share};
use super::estimate::PathEstimate;
use super::goal::Goal;
use crate::congestion::BURST;

/// Redundancy is held for at most this share of its window, and for little over half a tick.
const HELD_SHARE: f64 = 0.4;
const LONGEST_HOLD: TimeDelta = TimeDelta::from_millis(12);
/// From this [`PathEstimate::window_to_burst`] on, a repair loses nothing by leaving one frame early.
const SHORT_FADES: f64 = 4.5;

/// While a clean path brings every source, the others only stand by for its cut. They send for several frames at once.
pub(super) fn allow_batching(goal: Goal, paths: &[PathEstimate], allocations: &mut [Allocation]) {
    let is_calm = |it: &PathEstimate| {
        it.is_active() && !(it.congested || it.has_queued || it.stalls() || it.may_flap)
    };
    let is_covered = paths.iter().any(|path| {
        let Allocation { sources, is_reliable, is_tight, .. } = allocations[path.index];
        is_calm(path) && is_reliable && !is_tight && sources == Share::ALL
    });
    for path in paths {
        let allocation = &mut allocations[path.index];
        allocation.relay_batches =
            is_calm(path) && !allocation.is_tight && path.window_to_burst() >= SHORT_FADES;
        let stands_by = is_covered && !goal.urgent && allocation.sources.size() == 0.0;
        if stands_by && is_calm(path) && !allocation.is_tight {
            // What has gathered must fit in the pacer's burst, with one more frame.
            let fits = (BURST / 2).scaled((path.capacity / allocation.ratio().max(0.1)).min(10.0));
            let hold = path.window.last_chance.scaled(HELD_SHARE).min(LONGEST_HOLD).min(fits);
            allocation.window = path.window.with_hold(hold);
        }
    }
}

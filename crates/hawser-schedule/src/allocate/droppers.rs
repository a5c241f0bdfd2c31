//! A path that drops much of a stream must do no more harm than its cut.
//!
//! The forecast takes losses for chance, but a relay can choose what it drops. So the sound paths carry just what they
//! would after the cut of such a path. That one keeps its usual share, and whatever it delivers is a gain.
//!
//! A budget has no room for two plans, so there such a path loses its share until it has passed its probation. Beside a
//! clean path nothing is gained by that risk, so it stays out. But an honest queue drops much too, and the other paths
//! may be poor. Then an urgent stream has both plans anyway, and any other goes back to the path as soon as that stops
//! dropping.

use arrayvec::ArrayVec;
use hawser_wire::{MAX_PATHS, TimeDelta};

use super::allocation::{Allocations, Share};
use super::estimate::{COVER_FAILURE, PathEstimate, Standing};
use super::goal::Goal;
use crate::PathState;

/// A path's loss rate marks it only if it is this many times that of the best path. Otherwise they need each other.
const MUCH_WORSE: f64 = 1.5;
/// A lossy path is suspect for a moment many times a second. If a budget allows less than this ratio, copies on the
/// dropping path in those moments would take all the room of its repairs...
const TIGHT_BUDGET: f64 = 1.5;
/// ...so they begin only once it has been failing for this long.
const BRIEF_FAILURE: TimeDelta = TimeDelta::from_millis(10);
/// The repairs for each symbol that probe a path which has lost its share.
const PROBE_RATIO: f64 = 0.1;

/// `allocate` gives the allocations for some estimates.
pub fn with_droppers_cut(
    goal: Goal,
    paths: &[PathEstimate],
    allocate: impl Fn(&[PathEstimate]) -> Allocations,
) -> Allocations {
    let usable = paths.iter().filter(|it| !it.is_down());
    let least = usable.clone().map(PathEstimate::failure).fold(1.0, f64::min);
    let heavy = COVER_FAILURE.max(least * MUCH_WORSE);
    let is_marked =
        |it: &PathEstimate| it.is_singled_out || it.has_dropped || it.proven_loss >= Some(heavy);
    let mut replacements = usable.clone().filter(|it| !is_marked(it) && it.can_carry());
    let is_replaced = replacements.clone().next().is_some();
    let is_needed = !replacements.any(PathEstimate::is_clean);
    let has_one_plan = goal.redundancy.budget.is_some() && (is_replaced || !goal.urgent);
    let is_forgiven = |it: &PathEstimate| {
        let has_stopped = if is_replaced {
            is_needed && it.standing == Standing::Passed
        } else {
            it.short_term_loss < heavy
        };
        has_one_plan && !it.is_singled_out && has_stopped
    };
    let drops = |it: &PathEstimate| !it.is_down() && is_marked(it) && !is_forgiven(it);
    let mut sound = usable.filter(|it| !drops(it));
    if !paths.iter().any(drops) || sound.clone().map(|it| it.capacity).sum::<f64>() < 1.0 {
        return allocate(paths);
    }
    let allocate_as = |state| {
        let judge = |it: &PathEstimate| if drops(it) { PathEstimate { state, ..*it } } else { *it };
        allocate(&ArrayVec::<_, MAX_PATHS>::from_iter(paths.iter().map(judge)))
    };
    if has_one_plan {
        let holds =
            sound.any(|it| it.can_carry() && !it.is_clean() && it.failing_for < BRIEF_FAILURE);
        if !holds || goal.urgent || goal.allowance.ratio >= TIGHT_BUDGET {
            // The budget is spent on the active paths first.
            return allocate_as(PathState::Suspect);
        }
        let mut allocations = allocate_as(PathState::Down);
        for path in paths.iter().filter(|it| drops(it)) {
            let allocation = &mut allocations[path.index];
            allocation.state = PathState::Suspect;
            if path.standing == Standing::Probed {
                allocation.dense = PROBE_RATIO.min(path.capacity);
            }
        }
        return allocations;
    }
    let (mut allocations, usual) = (allocate_as(PathState::Down), allocate(paths));
    let is_covered = sound.any(PathEstimate::is_active);
    for path in paths.iter().filter(|it| drops(it)) {
        let allocation = &mut allocations[path.index];
        *allocation = usual[path.index];
        if is_covered {
            (allocation.sources, allocation.state) = (Share::default(), PathState::Suspect);
        }
    }
    allocations
}

#[cfg(test)]
mod tests {
    use super::super::allocate;
    use super::*;
    use crate::Redundancy;

    /// The sources and the repairs of a fibre that has dropped, under a tight budget and beside a radio with this loss.
    fn fibre(standing: Standing, is_singled_out: bool, loss: f64) -> (f64, f64) {
        let mut goal = Goal::example(Redundancy { budget: Some(1.3), ..Redundancy::default() });
        goal.allowance.ratio = 1.2;
        let fibre = PathEstimate::example(0, 8, 0.0001);
        let fibre = PathEstimate { has_dropped: true, standing, is_singled_out, ..fibre };
        let allocation = allocate(goal, &[fibre, PathEstimate::example(1, 25, loss)])[0];
        (allocation.sources.size(), allocation.dense)
    }

    #[test]
    fn under_a_budget_a_path_is_probed_and_then_used_again_if_it_is_needed() {
        assert_eq!(fibre(Standing::HeldDown, false, 0.05), (0.0, 0.0));
        assert_eq!(fibre(Standing::Probed, false, 0.05), (0.0, PROBE_RATIO));
        assert_eq!(fibre(Standing::Passed, false, 0.05).0, 1.0);
        assert_eq!(fibre(Standing::Passed, true, 0.05).0, 0.0);
        assert_eq!(fibre(Standing::Passed, false, 0.0).0, 0.0);
    }
}

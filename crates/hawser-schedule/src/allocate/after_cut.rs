//! What a stream needs when a cut has left it only lossy paths.
//!
//! Two paths that each lose 5% lose 0.25% together. Only packets that leave after one of the two bursts has ended
//! can save those symbols. A fast stream ends a burst soon, and its symbols share their repairs. A slow stream does
//! neither. So each path repeats its symbols at their last chance, and sends filler in between.
//! `journal/bugs/open/K1-slow-stream-misses-in-bursts.md` has the measurements.

use hawser_wire::TimeDelta;

use super::allocation::{Allocation, CHEAP_CAPACITY, Share};
use super::estimate::{PathEstimate, relied_on};
use super::profile::RepairProfile;
use super::ratios::Goal;

/// With no `target_miss`, nothing is added while plain copies on three or more paths would miss less than this.
const TARGET: f64 = 2e-4;
/// A path that surely loses less than this needs no help to keep the promise.
const SURELY_CLEAN: f64 = 0.0025;
/// A slower path is suspect in each of its bursts, so it counts as cut only after this long.
const CUT_AFTER: TimeDelta = TimeDelta::from_millis(100);
/// The longest encoding window holds the packets of so many bursts...
const BURSTS_IN_WINDOW: f64 = 1.5;
/// ...but filler brings a path to at most 2,000 packets a second.
const MIN_PACKET_GAP: TimeDelta = TimeDelta::from_micros(500);
/// With this capacity for all streams together, a path can send each twice and still has room for their bursts.
const DOUBLING_CAPACITY: f64 = 2.7;

/// Adds the repeats and the filler to `allocations`, if they are needed.
pub fn cover_a_cut(goal: Goal, paths: &[PathEstimate], allocations: &mut [Allocation]) {
    let may_need = goal.is_slow && goal.redundancy.budget.is_none();
    if !(may_need && has_cut(paths) && lose_too_much(goal, paths)) {
        return;
    }
    let longest = relied_on(paths).map(|path| path.window.last_chance).max().unwrap_or_default();
    for path in paths.iter().filter(|it| !it.is_down() && !it.congested && !it.is_overloaded) {
        let allocation = &mut allocations[path.index];
        let packets = (path.weighted_burst * BURSTS_IN_WINDOW).max(1.0);
        allocation.packet_gap = Some(longest.scaled(1.0 / packets).max(MIN_PACKET_GAP));

        // Where bursts are short, dense repairs do better than a repeat.
        let has_long_bursts = RepairProfile::of(path).dense_share == 0.0;
        if k!("p.slowlong", has_long_bursts, true) && has_room(goal, path) && !allocation.repeats {
            let repeats = (allocation.ratio() - 1.0).max(1.0);
            (allocation.copies, allocation.staggered) = (Share::ALL, false);
            (allocation.sparse, allocation.dense, allocation.recoded) = (repeats, 0.0, 0.0);
            allocation.delegated = None;
            allocation.window = path.window.punctual();
        }
    }
}

/// If all paths are suspect, the peer has probably stalled, and more packets would only fill its sockets.
fn has_cut(paths: &[PathEstimate]) -> bool {
    let has_failed = |(rank, path): (usize, &PathEstimate)| {
        !path.is_active() && (rank == 0 || path.failing_for >= CUT_AFTER)
    };
    paths.iter().any(PathEstimate::is_down)
        || (paths.iter().any(PathEstimate::is_active) && paths.iter().enumerate().any(has_failed))
}

/// A slow stream sees few bursts, so a path that has lost nothing yet may still be lossy.
fn lose_too_much(goal: Goal, paths: &[PathEstimate]) -> bool {
    let losses = relied_on(paths).map(|path| path.plausible_loss);
    let usual = if losses.clone().count() >= 3 { k!("p.slowtarget", TARGET, 0.0) } else { 0.0 };
    losses.clone().all(|loss| loss >= k!("p.surely", SURELY_CLEAN, 0.001))
        && losses.product::<f64>() > goal.redundancy.target_miss.unwrap_or(usual)
}

/// Whether a repeat of each symbol takes nothing that the other streams need.
fn has_room(goal: Goal, path: &PathEstimate) -> bool {
    let all_fit = path.capacity.min(path.capacity_alone * goal.share)
        >= k!("p.doubling", DOUBLING_CAPACITY, 3.0);
    let is_spare = path.capacity >= CHEAP_CAPACITY || path.reserved >= 2.0;
    (all_fit || is_spare) && path.room_for_repairs() >= 2.0
}

#[cfg(test)]
mod tests {
    use super::super::allocation::allocate;
    use super::*;
    use crate::{PathState, Redundancy};

    type Paths = [PathEstimate; 3];

    /// The filler's gap on the microwave in microseconds, and whether that repeats every symbol. But for `change`,
    /// the fibre is down and the stream is slow.
    fn microwave(change: impl FnOnce(&mut Goal, &mut Paths)) -> (Option<u64>, bool) {
        let path = PathEstimate::example;
        let mut paths = [path(0, 8, 0.0001), path(1, 25, 0.05), path(2, 40, 0.05)];
        paths[0].state = PathState::Down;
        let mut goal = Goal { is_slow: true, ..Goal::example(Redundancy::default()) };
        change(&mut goal, &mut paths);
        let allocation = allocate(goal, &paths)[2];
        (allocation.packet_gap.map(TimeDelta::as_micros), allocation.sparse >= 1.0)
    }

    const COVERED: (Option<u64>, bool) = (Some(1_015), true);
    const ONLY_FILLER: (Option<u64>, bool) = (COVERED.0, false);
    const NOTHING: (Option<u64>, bool) = (None, false);

    #[test]
    fn a_slow_stream_is_covered_from_the_moment_that_a_cut_is_suspected() {
        assert_eq!(microwave(|_, _| {}), COVERED);
        assert_eq!(microwave(|_, paths| paths[0].state = PathState::Suspect), COVERED);
        assert_eq!(microwave(|_, paths| paths[2].weighted_burst = 100.0), (Some(500), true));
    }

    #[test]
    fn a_burst_on_a_slower_path_is_no_cut_and_nor_is_a_stall_of_the_peer() {
        let after = |millis| {
            microwave(|_, [fibre, radio, _]| {
                *fibre = PathEstimate::example(0, 8, 0.05);
                (radio.state, radio.failing_for) =
                    (PathState::Suspect, TimeDelta::from_millis(millis));
            })
        };
        assert!(after(20).0.is_none() && after(200).0.is_some());
        let stall = |it: &mut PathEstimate| {
            (it.state, it.plausible_loss) = (PathState::Suspect, 0.1);
        };
        assert_eq!(microwave(|_, paths| paths.iter_mut().for_each(stall)).0, None);
    }

    #[test]
    fn nothing_is_added_where_the_usual_repairs_are_enough_or_the_operator_has_set_a_limit() {
        let losing = |losses: [f64; 2]| {
            microwave(|_, paths| [paths[1].plausible_loss, paths[2].plausible_loss] = losses)
        };
        assert_eq!(microwave(|goal, _| goal.is_slow = false), NOTHING);
        assert_eq!([losing([0.01, 0.01]), losing([0.002, 0.2])], [COVERED, NOTHING]);
        assert_eq!(microwave(|goal, _| goal.redundancy.target_miss = Some(0.01)), NOTHING);
        assert_eq!(microwave(|goal, _| goal.redundancy.budget = Some(3.0)), NOTHING);
    }

    #[test]
    fn nothing_is_added_on_a_path_that_is_congested_or_overloaded() {
        assert_eq!(microwave(|_, paths| paths[2].congested = true), NOTHING);
        assert_eq!(microwave(|_, paths| paths[2].is_overloaded = true), NOTHING);
    }

    #[test]
    fn repeats_need_room() {
        assert_eq!(microwave(|_, paths| paths[2].repair_capacity = 1.5), ONLY_FILLER);
        assert_eq!(microwave(|goal, _| goal.share = 0.5), ONLY_FILLER);
        assert_eq!(microwave(|goal, paths| (goal.share, paths[2].capacity) = (0.1, 20.0)), COVERED);
    }
}

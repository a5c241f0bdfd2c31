use hawser_wire::{MAX_PATHS, TimeDelta};

use super::*;
use crate::{PathState, Policy, Redundancy};

const PATH: fn(usize, u64, f64) -> PathEstimate = PathEstimate::example;

/// Fibre, 5G and microwave.
fn port() -> [PathEstimate; 3] {
    [PATH(0, 8, 0.0001), PATH(1, 25, 0.05), PATH(2, 40, 0.05)]
}

fn under(redundancy: Redundancy, paths: &[PathEstimate]) -> [Allocation; MAX_PATHS] {
    allocate(Goal::example(redundancy), paths)
}

fn by_default(paths: &[PathEstimate]) -> [Allocation; MAX_PATHS] {
    under(Redundancy::default(), paths)
}

#[test]
fn a_radio_tries_the_rate_for_a_cut_until_that_is_proven() {
    let [fibre, radio, microwave] = port();
    let ratio = |repair_capacity| {
        by_default(&[fibre, PathEstimate { repair_capacity, ..radio }, microwave])[1].ratio()
    };
    assert!(ratio(1.5) > 1.4 && ratio(3.0) < 1.0);
}

#[test]
fn sources_take_the_quickest_path_and_three_paths_cost_less_than_three_copies() {
    let [fibre, radio, microwave, ..] = by_default(&port());
    assert_eq!((fibre.sources, fibre.fast_reports), (Share::ALL, None));
    assert!(radio.copies.size() > 0.5 && microwave.dense > 1.0 - radio.copies.size());
    assert!(fibre.ratio() + radio.ratio() + microwave.ratio() < 3.0);
}

#[test]
fn every_symbol_has_one_source_however_little_capacity_there_is() {
    for capacities in [[1.5, 1.0], [0.7, 0.7], [0.2, 0.1]] {
        let path = |index: usize| PathEstimate { capacity: capacities[index], ..port()[index] };
        let [one, other, ..] = by_default(&[path(0), path(1)]);
        assert!((0..1_000).all(|n| one.sources.contains(n) != other.sources.contains(n)));
    }
}

#[test]
fn a_suspect_path_is_still_used_but_nothing_depends_on_it() {
    let mut paths = port();
    paths[0].state = PathState::Suspect;
    let [fibre, radio, microwave, ..] = by_default(&paths);
    assert!(fibre.ratio() >= 1.0 && fibre.sources.size() == 0.0);
    assert_eq!((radio.sources, microwave.copies), (Share::ALL, Share::ALL));

    paths[0].state = PathState::Down;
    assert_eq!(by_default(&paths)[0].ratio(), 0.0);
}

#[test]
fn copies_are_staggered_until_the_first_path_has_late_repairs() {
    let second = |capacity| {
        by_default(&[PathEstimate { capacity, ..PATH(0, 25, 0.05) }, PATH(1, 40, 0.05)])[1]
    };
    assert!(second(1.2).staggered);
    assert_eq!((second(3.0).copies, second(3.0).staggered), (Share::ALL, false));
}

#[test]
fn the_others_carry_whole_copies_while_the_quickest_path_is_new_or_may_flap() {
    let [fibre, radio, microwave] = port();
    let second = |fibre| by_default(&[fibre, radio, microwave])[1].copies;
    assert_ne!(second(fibre), Share::ALL);
    assert_eq!(second(PathEstimate { proven_loss: None, ..fibre }), Share::ALL);
    assert_eq!(second(PathEstimate { may_flap: true, ..fibre }), Share::ALL);
}

#[test]
fn a_clean_second_path_has_a_whole_copy_behind_a_lossy_first_one() {
    let paths = [PATH(0, 8, 0.03), PATH(1, 25, 0.0), PATH(2, 40, 0.05)];
    assert_eq!(by_default(&paths)[1].copies, Share::ALL);
}

#[test]
fn the_other_paths_are_ready_for_the_cut_of_one_that_drops_much() {
    let [fibre, radio, _] = port();
    let after_cut = by_default(&[PathEstimate { state: PathState::Down, ..fibre }, radio])[1];
    for dropper in [PATH(0, 8, 0.15), PathEstimate { has_dropped: true, ..fibre }] {
        let [dropper, sound, ..] = by_default(&[dropper, radio]);
        assert_eq!(sound, after_cut);
        assert_eq!((dropper.sources.size(), dropper.copies), (0.0, Share::ALL));
    }
    // Paths that lose about the same need each other.
    assert_eq!(by_default(&[PATH(0, 8, 0.12), PATH(1, 25, 0.09)])[0].sources, Share::ALL);
}

#[test]
fn under_a_budget_a_path_that_has_dropped_is_used_again_if_the_others_are_poor() {
    let [fibre, radio, _] = port();
    let has_copy = |urgent, paths: [PathEstimate; 2]| {
        let redundancy = Redundancy { budget: Some(1.2), ..Redundancy::default() };
        let mut goal = Goal { urgent, ..Goal::example(redundancy) };
        (goal.allowance.ratio, goal.allowance.overdrawn) = (1.1, true);
        allocate(goal, &paths)[0].copies == Share::ALL
    };
    let healed = PathEstimate { has_dropped: true, ..fibre };
    let dropping = PathEstimate { short_term_loss: 0.3, ..healed };
    let picking = PathEstimate { is_singled_out: true, ..fibre };
    for poor in [PathEstimate { late: 0.02, ..radio }, PathEstimate { loss: 0.12, ..radio }] {
        assert!(has_copy(false, [healed, poor]) && has_copy(true, [dropping, poor]));
        assert!(!has_copy(false, [dropping, poor]) && !has_copy(false, [picking, poor]));
    }
    assert!(!has_copy(true, [healed, radio]) && !has_copy(false, [healed, radio]));
}

#[test]
fn a_tight_budget_is_spent_on_a_dropping_path_only_once_the_other_has_failed_for_a_while() {
    let [fibre, radio, _] = port();
    let is_used = |ratio, loss, failing_ms| {
        let redundancy = Redundancy { budget: Some(ratio), ..Redundancy::default() };
        let mut goal = Goal::example(redundancy);
        goal.allowance.ratio = ratio;
        let (state, failing_for) = (PathState::Suspect, TimeDelta::from_millis(failing_ms));
        let other = PathEstimate { state, failing_for, ..PATH(radio.index, 25, loss) };
        allocate(goal, &[PathEstimate { has_dropped: true, ..fibre }, other])[0].ratio() > 0.0
    };
    assert!(!is_used(1.2, 0.05, 1));
    assert!(is_used(1.2, 0.05, 20) && is_used(1.8, 0.05, 1) && is_used(1.2, 0.0, 1));
}

#[test]
fn long_fades_get_more_repairs_only_once_a_cut_has_had_time_to_show_a_queue() {
    let ratio = |fade_ms, cut_ms| {
        let [mut fibre, mut radio, microwave] = port();
        (fibre.state, fibre.failing_for) = (PathState::Down, TimeDelta::from_millis(cut_ms));
        radio.burst_left = TimeDelta::from_millis(fade_ms);
        by_default(&[fibre, radio, microwave]).iter().map(Allocation::ratio).sum::<f64>()
    };
    assert!(ratio(15, 500) + 0.2 < ratio(15, 1_500));
    // A path that is healthy again, though not yet active, holds nothing back.
    assert!(ratio(15, 500) + 0.2 < ratio(15, 0));
}

#[test]
fn the_only_copy_that_a_budget_allows_takes_the_path_that_loses_least() {
    let first = |ratio, second| {
        let mut goal = Goal::example(Redundancy::default());
        goal.allowance.ratio = ratio;
        allocate(goal, &[PATH(0, 8, 0.03), second])[0].sources == Share::ALL
    };
    let safer = PATH(1, 12, 0.005);
    assert!(!first(1.0, safer) && first(2.0, safer) && first(1.0, PATH(1, 12, 0.026)));
    assert!(first(1.0, PathEstimate { capacity: 1.2, ..safer }));
    assert!(first(1.0, PathEstimate { congested: true, ..safer }));
    assert!(first(1.0, PATH(1, 50, 0.005)));
}

#[test]
fn under_a_budget_a_thin_path_that_loses_much_takes_no_sources_from_a_slower_one() {
    let sources = |loss, capacity| {
        let mut goal = Goal::example(Redundancy { budget: Some(1.5), ..Redundancy::default() });
        goal.allowance.ratio = 1.3;
        let thin = PathEstimate { capacity: 0.6, proven_loss: None, ..PATH(0, 30, loss) };
        allocate(goal, &[thin, PathEstimate { capacity, ..PATH(1, 50, 0.05) }])[0].sources.size()
    };
    assert_eq!([sources(0.4, 8.0), sources(0.1, 8.0), sources(0.4, 1.2)], [0.0, 0.6, 0.6]);
}

#[test]
fn repairs_avoid_a_path_that_stalls() {
    let stalling = PathEstimate { late: 0.05, ..PATH(0, 25, 0.0) };
    let [radio, microwave, ..] = by_default(&[stalling, PATH(1, 40, 0.05)]);
    assert!(radio.ratio() < 1.2 && microwave.sparse >= 0.4 && !microwave.staggered);
}

#[test]
fn the_target_miss_rate_counts_however_many_paths_there_are() {
    for count in 1..=MAX_PATHS {
        let paths = Vec::from_iter((0..count).map(|index| PATH(index, 20, 0.2)));
        let total = |target| {
            let redundancy = Redundancy { target_miss: Some(target), ..Redundancy::default() };
            under(redundancy, &paths).iter().map(Allocation::ratio).sum::<f64>()
        };
        assert!(total(1e-7) > total(0.1) + 0.5, "{count} paths");
    }
}

#[test]
fn lean_uses_one_path_while_that_is_clean_and_can_be_replaced_in_time() {
    let leans = |paths: [PathEstimate; 3]| {
        let lean = Redundancy { policy: Some(Policy::Lean), ..Redundancy::default() };
        let [fibre, radio, microwave, ..] = under(lean, &paths);
        assert_eq!(fibre.fast_reports.is_some(), radio.ratio() + microwave.ratio() < 1.0);
        fibre.fast_reports.is_some()
    };
    let [fibre, radio, microwave] = port();
    assert!(leans([fibre, radio, microwave]));
    assert!(!leans([PATH(0, 8, 0.002), radio, microwave]));
    assert!(!leans([fibre, PATH(1, 39, 0.05), microwave]));
}

type Paths = [PathEstimate; 3];

/// The filler's gap on the microwave in microseconds, and whether that repeats every symbol. But for `change`,
/// the fibre is down and the stream is slow.
fn microwave(change: impl FnOnce(&mut Goal, &mut Paths)) -> (Option<u64>, bool) {
    let path = PathEstimate::example;
    let mut paths = [path(0, 8, 0.0001), path(1, 25, 0.05), path(2, 40, 0.05)];
    paths[0].state = PathState::Down;
    let mut goal = Goal { symbol_rate: 100.0, ..Goal::example(Redundancy::default()) };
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
            (radio.state, radio.failing_for) = (PathState::Suspect, TimeDelta::from_millis(millis));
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
    assert_eq!(microwave(|goal, _| goal.symbol_rate = 2_000.0), NOTHING);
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

/// Which of the port's paths carry anything, after `change`, if those with these indices are metered.
fn used(metered: &[usize], change: impl FnOnce(&mut Goal, &mut Paths)) -> [bool; 3] {
    let (mut goal, mut paths) = (Goal::example(Redundancy::default()), port());
    metered.iter().for_each(|&index| paths[index].is_metered = true);
    change(&mut goal, &mut paths);
    let allocations = allocate(goal, &paths);
    assert_eq!(allocations.iter().map(|it| it.sources.size()).sum::<f64>(), 1.0);
    [0, 1, 2].map(|index| allocations[index].ratio() > 0.0)
}

#[test]
fn a_metered_path_is_in_reserve_while_the_others_keep_the_promise() {
    assert_eq!(used(&[1], |_, _| {}), [true, false, true]);
    assert_eq!(used(&[1, 2], |_, _| {}), [true, false, false]);
    assert_eq!(used(&[1], |_, paths| paths[2].state = PathState::Down), [true, false, false]);
    assert_eq!(used(&[0], |_, paths| paths[1] = PATH(1, 25, 0.001)), [false, true, true]);
    assert_eq!(used(&[1], |_, paths| paths[0].repair_capacity = 1.0), [true, false, true]);
    let urgent = used(&[1], |goal, paths| {
        goal.urgent = true;
        paths.iter_mut().for_each(|it| (it.capacity, it.capacity_alone) = (100.0, 100.0));
    });
    assert_eq!(urgent, [true, false, true]);
}

#[test]
fn a_metered_path_is_used_as_soon_as_the_promise_needs_it() {
    assert_eq!(used(&[1], |_, paths| paths[0].state = PathState::Suspect), [true; 3]);
    assert_eq!(used(&[1, 2], |_, paths| paths[0].state = PathState::Down), [false, true, true]);
    assert!(used(&[1], |_, paths| paths[0].congested = true)[1]);
    assert!(used(&[1, 2], |_, paths| paths[0] = PATH(0, 8, 0.02))[1]);
    assert!(used(&[2], |_, paths| [paths[0].capacity, paths[1].capacity] = [0.4; 2])[2]);
    // It is too slow to resend what a cut has taken.
    let slow = PathEstimate { is_metered: true, ..PATH(1, 39, 0.05) };
    assert_eq!(used(&[2], |_, paths| paths[1] = slow), [true, true, false]);
}

#[test]
fn copies_are_plain_behind_a_path_that_is_more_likely_late_than_lossy() {
    let [fibre, radio, _] = port();
    let is_staggered = |fibre| by_default(&[fibre, radio])[1].staggered;
    let fibre = PathEstimate { burst_left: TimeDelta::from_millis(1), ..fibre };
    assert!(is_staggered(fibre));
    assert!(!is_staggered(PathEstimate { has_queued: true, ..fibre }));
    assert!(!is_staggered(PathEstimate { capacity: 1.2, ..fibre }));
}

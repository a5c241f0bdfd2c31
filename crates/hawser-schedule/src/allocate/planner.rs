//! The planner: what each path carries of one stream. It is a pure function, which `docs/scheduling.md` explains.
//!
//! Each step decides one thing, and no later step changes it:
//!
//! 1. Which paths count, and in which order: here, and [`droppers`](super::droppers).
//! 2. How much each carries: [`ratios`](super::ratios).
//! 3. Which symbols each sends at once, as sources or as copies: [`Load`]. Copies survive a cut.
//! 4. How each spends the rest: its [`Protection`]. That survives two paths fading together.

use arrayvec::ArrayVec;
use hawser_wire::{MAX_PATHS, TimeDelta};

use super::allocation::{Allocation, Allocations, Share};
use super::batching::relay_may_batch;
use super::droppers::with_droppers_cut;
use super::estimate::{CLEAN_LOSS, COVER_FAILURE, LOSSY, PathEstimate, SPARE_CAPACITY};
use super::goal::Goal;
use super::protection::{CHEAP_CAPACITY, Protection};
use super::ratios::MAX_RATIO;
use crate::Policy;

/// With a longer encoding window than this, a cut can be repaired as a gap, by dense repairs.
pub const LONG_WINDOW: TimeDelta = TimeDelta::from_millis(200);
/// With a shorter one than this, a keyframe cannot be sent again once a cut has been noticed.
const TIME_TO_RESEND: TimeDelta = TimeDelta::from_millis(80);
/// A budget that allows less than this ratio leaves a stream no redundancy to speak of.
const ONLY_ONE_COPY: f64 = 1.05;
/// Loss rates that are within this factor count as the same, since their estimates are rough.
const SAFER_BY: f64 = 1.25;

/// Plans one stream. `paths` are quickest first.
pub fn allocate(goal: Goal, paths: &[PathEstimate]) -> Allocations {
    let mut reordered: ArrayVec<_, MAX_PATHS>;
    let paths = if goal.allowance.ratio < 2.0 && !goal.urgent {
        reordered = paths.iter().copied().collect();
        put_thin_lossy_paths_last(&mut reordered);
        if goal.allowance.ratio < ONLY_ONE_COPY {
            put_the_safest_first(&mut reordered);
        }
        &reordered
    } else {
        paths
    };
    with_droppers_cut(goal, paths, |paths| Planner::new(goal, paths).allocations())
}

/// With less than two copies, no other path covers a path's sources. So one that has room for only a part of the
/// stream takes none from a slower path that has room for all, and loses far less.
fn put_thin_lossy_paths_last(paths: &mut [PathEstimate]) {
    let wide = paths.iter().filter(|it| !it.is_down() && it.capacity >= SPARE_CAPACITY);
    let least = wide.map(PathEstimate::failure).fold(1.0, f64::min);
    paths.sort_by_key(|it| it.capacity < 1.0 && it.failure() > least * SAFER_BY + COVER_FAILURE);
}

/// With no redundancy, a stream misses whatever its one path loses. So a path that clearly loses less goes before
/// a quicker one, if it has room and is well in time.
fn put_the_safest_first(paths: &mut [PathEstimate]) {
    let Some(longest) = paths.first().map(|quickest| quickest.window.duration) else { return };
    let serves = |it: &PathEstimate| {
        it.is_active()
            && !it.congested
            && it.capacity >= SPARE_CAPACITY
            && it.window.duration * 2 >= longest
    };
    let least = paths.iter().filter(|it| serves(it)).map(PathEstimate::failure).fold(1.0, f64::min);
    let is_safe = |it: &PathEstimate| serves(it) && it.failure() <= least * SAFER_BY + CLEAN_LOSS;
    if let Some(rank) = paths.iter().position(is_safe) {
        paths[..=rank].rotate_right(1);
    }
}

/// One stream, and its paths in the order in which they are filled.
pub struct Planner<'a> {
    pub goal: Goal,
    pub paths: &'a [PathEstimate],
    pub any_active: bool,
}

/// How much one path carries, and which symbols it sends at once.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub ratio: f64,
    /// What else it should carry, and has no room for.
    pub excess: f64,
    pub sources: Share,
    pub copies: Share,
    /// For these, see [`Allocation`].
    is_short: bool,
    fast_reports: Option<TimeDelta>,
}

/// Each path's load, by its index in the configuration.
pub type Loads = [Load; MAX_PATHS];

impl Load {
    pub fn is_whole(&self) -> bool {
        self.copies == Share::ALL
    }

    pub fn repairs(&self) -> f64 {
        (self.ratio - self.copies.size()).max(0.0)
    }
}

impl<'a> Planner<'a> {
    fn new(goal: Goal, paths: &'a [PathEstimate]) -> Self {
        let mut planner =
            Self { goal, paths, any_active: paths.iter().any(PathEstimate::is_active) };
        if goal.urgent {
            // Whatever the budget, it may use as much of its best path as repeats would on a cheap one.
            let best = planner.relied_on().map(|path| path.capacity_alone).fold(0.0, f64::max);
            planner.goal.allowance.ratio =
                goal.allowance.ratio.max(best * MAX_RATIO / CHEAP_CAPACITY);
        }
        planner
    }

    /// The paths that are not down.
    pub fn usable(&self) -> impl Iterator<Item = &'a PathEstimate> + Clone {
        self.paths.iter().filter(|path| !path.is_down())
    }

    /// Those that a symbol may depend on: the active ones or, if there are none, all.
    pub fn relied_on(&self) -> impl Iterator<Item = &'a PathEstimate> + Clone {
        self.usable().filter(|path| path.is_active() || !self.any_active)
    }

    fn allocations(&self) -> Allocations {
        let (loads, mut allocations) = (self.loads(), Allocations::default());
        let filler_window = self.filler_window();
        for path @ &PathEstimate { index, state, time_share, congested, delay, .. } in self.paths {
            let load @ &Load { sources, is_short, fast_reports, .. } = &loads[index];
            let protection = Protection::choose(self, &loads, path, filler_window);
            let is_planned = !self.only_copies();
            // The repairs of the path with the most time cannot be left to another.
            let has_more_time =
                |it: &PathEstimate| it.is_active() && it.window.duration > path.window.duration;
            let gives_way = path.is_barely_in_time() && self.paths.iter().any(has_more_time);
            let is_tight = is_planned && (path.is_tight() || gives_way);
            allocations[index] = Allocation {
                sources,
                fast_reports,
                copies_keyframes: self.copies_keyframes(path, load),
                newest_first: congested && sources.size() > path.capacity,
                is_tight,
                relay_batches: !is_tight && relay_may_batch(path),
                is_short,
                has_last_chance: self.has_last_chance(path),
                is_reliable: is_planned && path.is_clean() && !path.may_stall(),
                state,
                time_share,
                congested,
                delay,
                ..protection.allocation(self.goal, path, load)
            };
        }
        allocations
    }

    /// Beside a clean path the others share one copy, so one fade takes a part of the frame that a cut meets. A keyframe
    /// is too much to lose, and a short window has no time to send it again. So each path with room has all of it.
    fn copies_keyframes(&self, path: &PathEstimate, load: &Load) -> bool {
        let is_short_of_room =
            path.is_tight() || path.congested || path.has_queued || path.is_overloaded;
        load.ratio > 0.0
            && !load.is_whole()
            && self.goal.has_no_limit()
            && self.paths[0].is_clean()
            && path.window.duration < TIME_TO_RESEND
            && path.is_active()
            && !path.is_metered
            && !is_short_of_room
    }

    pub fn only_copies(&self) -> bool {
        self.goal.redundancy.policy == Some(Policy::Copies)
    }

    fn loads(&self) -> Loads {
        if self.only_copies() {
            return [Load { ratio: 1.0, copies: Share::ALL, ..Load::default() }; MAX_PATHS];
        }
        let usual = self.usual();
        let (ratios, excesses) = self.fit_to_capacity(self.with_failures(usual));
        // With less capacity than the stream needs, every symbol still gets a path.
        let total =
            self.relied_on().map(|it| ratios[it.index]).sum::<f64>().clamp(f64::EPSILON, 1.0);
        let (only_sources, second) = (self.has_time_but_no_room(), self.usable().nth(1));
        let (mut loads, mut taken) = (Loads::default(), Share::default());
        for path in self.relied_on() {
            taken = taken.next(ratios[path.index] / total);
            loads[path.index].sources = taken;
        }
        for path in self.paths {
            let (ratio, load) = (ratios[path.index], &mut loads[path.index]);
            let is_second = second.is_some_and(|it| it.index == path.index && !it.bursts_overflow);
            load.copies = if only_sources {
                load.sources
            } else if has_whole_copy(path, ratio) {
                Share::ALL
            } else if is_second && load.sources.size() == 0.0 {
                // With only dense repairs beside the sources, a cut would have a receiver decode every symbol of
                // all its streams at once.
                Share::default().next(ratio)
            } else {
                load.sources
            };
            (load.ratio, load.excess) = (ratio, excesses[path.index]);
            load.is_short = only_sources || path.capacity < 1.0;
        }
        if let Some((index, spare_time)) = self.uncovered(&usual) {
            loads[index].fast_reports = Some(spare_time);
        }
        loads
    }

    /// Whether second copies would take the room of the repairs, on lossy paths with a long window. A copy saves only its
    /// own symbol, and is lost too now and then. A dense repair saves any, and such a stream can wait for it.
    fn has_time_but_no_room(&self) -> bool {
        let is_tight = |path: &PathEstimate| path.room_for_repairs() < SPARE_CAPACITY;
        self.relied_on().all(|path| is_tight(path) && path.window.duration > LONG_WINDOW)
            && self.relied_on().next().is_some_and(|first| first.loss >= LOSSY)
            && self.usable().count() > 1
    }
}

/// A path that stalls or is congested has no steady capacity. If only that keeps it from a whole copy, it is given every
/// symbol, and sends what it can.
fn has_whole_copy(path: &PathEstimate, ratio: f64) -> bool {
    if path.stalls() || path.congested {
        ratio > 0.0 && ratio >= path.capacity.min(1.0)
    } else {
        // Dense repairs do more for a burst that overflows, but only where the path loses its copies too.
        ratio >= 1.0 && !(path.bursts_overflow && path.loss >= LOSSY)
    }
}

//! Stage 4, the allocation: what each path carries for one stream. It is a pure function.
//!
//! [`ratios`](super::ratios) decides how much each path carries. This file spends each ratio in
//! three layers:
//!
//! 1. Every symbol is sent as a source, on the quickest path with room.
//! 2. Every symbol is sent again at once, on another path. This survives a cut.
//! 3. The rest goes on repairs that are spread over time. These survive two paths fading together.

use arrayvec::ArrayVec;
use hawser_wire::{MAX_PATHS, TimeDelta};

use super::after_cut::cover_a_cut;
use super::droppers::with_droppers_cut;
use super::estimate::{CLEAN_LOSS, COVER_FAILURE, LOSSY, PathEstimate, SPARE_CAPACITY, relied_on};
use super::hop_receipts::use_hop_receipts;
use super::profile::RepairProfile;
use super::ratios::{Goal, MAX_RATIO, Planner, Ratios, fit_to_capacity};
use crate::interleaving::EncodingWindow;
use crate::{PathState, Policy};

/// With a longer encoding window than this, a cut can be repaired as a gap, by dense repairs.
pub const LONG_WINDOW: TimeDelta = TimeDelta::from_millis(200);

/// A repair ratio below this goes wholly on dense repairs: so few sparse ones would leave most
/// symbols in none.
const MIN_SPARSE_RATIO: f64 = 0.1;
/// The relay is taken to make this many times the repairs that are counted. The count is noisy, and is a
/// share of all the sender's packets, which include control packets and the repeats of small symbols.
const RECODED_ALLOWANCE: f64 = 1.3;
/// A staggered copy needs a symbol from a quicker path. From this loss rate on, that path leaves too many
/// of them useless.
const MAX_LOSS_TO_STAGGER: f64 = 0.1;
/// A path with this capacity carries three copies of a stream in under a third of its rate.
pub const CHEAP_CAPACITY: f64 = 10.0;
/// Where no other path covers its losses, three copies of an urgent stream may take three quarters.
const SOLE_PATH_CAPACITY: f64 = 4.0;
/// A budget that allows less than this ratio leaves a stream no redundancy to speak of.
const ONLY_ONE_COPY: f64 = 1.05;
/// Loss rates that are within this factor count as the same, since their estimates are rough.
const SAFER_BY: f64 = 1.25;

/// What one path carries. Ratios are packets for each symbol of the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Allocation {
    /// The symbols that are sent first on this path.
    pub sources: Share,
    /// The symbols that are sent at once on this path, as sources or as copies.
    pub copies: Share,
    /// Each copy on this path is coded with one older symbol near its deadline.
    pub staggered: bool,
    /// The ratios of sparse and of dense repairs.
    pub sparse: f64,
    pub dense: f64,
    /// The ratio of dense repairs that the relay is asked for.
    pub recoded: f64,
    /// The relay is asked to make the sparse repairs. This is the part of their ratio that it is seen to
    /// make, and that the sender therefore leaves out.
    pub delegated: Option<f64>,
    /// A short, lossy hop is to repair by its receipts, and a relay may leave out what the receiver has.
    pub hop_receipts: bool,
    pub may_skip: bool,
    /// No other path covers its sources, so a cut must be detected in time to resend them.
    pub fast_reports: bool,
    /// It has more sources than room, so it sends the newest, which have the most time left.
    pub newest_first: bool,
    /// Its sources have no time to wait behind repairs, so those leave only when the path is nearly idle.
    pub is_tight: bool,
    /// It has no room to catch up: none for a whole copy, or too little for repairs beside it.
    pub is_short: bool,
    /// It fills its spare rate with `Repeats`, in place of other repairs.
    pub repeats: bool,
    /// The stream is urgent, and takes little of the path or less than the others. So only the pacer holds it back.
    pub is_exempt: bool,
    /// Each symbol is sent once more, besides its sparse repairs.
    pub extra_repeat: bool,
    /// While a symbol can still be repaired, the path sends a packet this often on average, if need be as filler.
    pub packet_gap: Option<TimeDelta>,
    /// The path neither loses nor stalls.
    pub is_reliable: bool,
    /// These are copied from the estimate, for the path's queue.
    pub state: PathState,
    pub time_share: f64,
    pub congested: bool,
    pub delay: TimeDelta,
    pub window: EncodingWindow,
}

impl Allocation {
    /// All that the path carries, apart from the relay's dense repairs.
    pub fn ratio(&self) -> f64 {
        self.copies.size() + self.sparse + self.dense + f64::from(u8::from(self.extra_repeat))
    }

    /// Gives up repeats and repairs until it sends at most `most` packets for each symbol, or has none.
    pub fn limit_repeats(&mut self, most: f64) {
        self.repeats &= self.ratio() + 1.0 <= most;
        self.extra_repeat &= self.ratio() <= most;
        let spare = (most - self.copies.size()).max(0.0);
        self.sparse = self.sparse.min(spare);
        self.dense = self.dense.min(spare - self.sparse);
    }

    /// Whether the change is worth a trace point. Ratios move a little at every tick.
    pub fn differs_from(&self, other: &Self) -> bool {
        let outline = |it: &Self| {
            let tenths =
                [it.sources.size(), it.copies.size(), it.ratio()].map(|x| (x * 10.0) as u8);
            (tenths, it.staggered, it.fast_reports, it.congested)
        };
        outline(self) != outline(other)
    }
}

/// Each path's allocation, by its index in the configuration. `paths` are quickest first.
pub fn allocate(goal: Goal, paths: &[PathEstimate]) -> [Allocation; MAX_PATHS] {
    crate::knob::shadow(|| allocate_once(goal, paths))
}
fn allocate_once(goal: Goal, paths: &[PathEstimate]) -> [Allocation; MAX_PATHS] {
    let mut paths: ArrayVec<_, MAX_PATHS> = paths.iter().copied().collect();
    if k!("p.thinlast", goal.allowance.ratio < 2.0) && !goal.urgent {
        put_thin_lossy_paths_last(&mut paths);
    }
    if k!("p.safest", goal.allowance.ratio < ONLY_ONE_COPY) && !goal.urgent {
        put_the_safest_first(&mut paths);
    }
    with_droppers_cut(goal, &paths, |paths| allocate_trusting(goal, paths))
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

/// The same, with each path taken for what its estimate says.
fn allocate_trusting(mut goal: Goal, paths: &[PathEstimate]) -> [Allocation; MAX_PATHS] {
    let mut allocations = [Allocation::default(); MAX_PATHS];
    for &PathEstimate { index, state, time_share, congested, delay, window, .. } in paths {
        allocations[index] =
            Allocation { state, time_share, congested, delay, window, ..Default::default() };
    }
    if goal.redundancy.policy == Some(Policy::Copies) {
        allocations.iter_mut().for_each(|allocation| allocation.copies = Share::ALL);
        if goal.urgent {
            repeat_where_cheap(goal, paths, &mut allocations);
        }
        return allocations;
    }

    if goal.urgent {
        // Whatever the budget, it may use as much of its best path as repeats would on a cheap one.
        let best = relied_on(paths).map(|path| path.capacity_alone).fold(0.0, f64::max);
        goal.allowance.ratio = goal.allowance.ratio.max(best * MAX_RATIO / CHEAP_CAPACITY);
    }
    let planner = Planner { goal, paths };
    let usual = planner.usual();
    // This must not depend on whether the path is active. Fast reports make a path suspect sooner,
    // so each would switch the other on and off.
    let mut usable = paths.iter().filter(|path| !path.is_down());
    if let Some(first) = usable.next() {
        let (cover, capacity) = usable.fold((0.0, 0.0), |(cover, capacity), other| {
            (cover + usual[other.index], capacity + other.capacity)
        });
        allocations[first.index].fast_reports = cover < 1.0 && capacity > 1.0;
    }

    let mut ratios = planner.with_failures(usual);
    let excesses = fit_to_capacity(paths, &mut ratios);
    // The relay's hop may have room for what the sender's hop has not, unless it is the bottleneck.
    for path in paths.iter().filter(|path| {
        path.repair_capacity >= path.capacity && !path.congested && !path.may_stall()
    }) {
        allocations[path.index].recoded = excesses[path.index];
    }
    assign_sources(paths, &ratios, &mut allocations);
    assign_copies(paths, &ratios, &mut allocations);
    assign_repairs(goal, paths, &ratios, &mut allocations);
    if goal.redundancy.budget.is_none() && goal.redundancy.target_miss.is_none() {
        stand_alone(paths, &mut allocations);
    }
    cover_a_cut(goal, paths, &mut allocations);
    use_hop_receipts(goal, paths, &mut allocations);
    // A budget counts headers too, so it would leave short commands with no redundancy at all.
    if goal.urgent {
        repeat_where_cheap(goal, paths, &mut allocations);
    }
    allocations
}

/// Layer 1. With less capacity than the stream needs, every symbol still gets a path.
fn assign_sources(paths: &[PathEstimate], ratios: &Ratios, allocations: &mut [Allocation]) {
    let total: f64 = relied_on(paths).map(|path| ratios[path.index]).sum();
    let mut share = Share::default();
    for path in relied_on(paths) {
        share = share.next(ratios[path.index] / total.clamp(f64::EPSILON, 1.0));
        allocations[path.index].sources = share;
        allocations[path.index].newest_first =
            k!("p.newest", path.congested && share.size() > path.capacity);
    }
}

/// Layer 2.
fn assign_copies(paths: &[PathEstimate], ratios: &Ratios, allocations: &mut [Allocation]) {
    if k!("p.timenoroom", has_time_but_no_room(paths)) {
        for path in paths {
            let allocation = &mut allocations[path.index];
            (allocation.copies, allocation.is_short) = (allocation.sources, true);
        }
        return;
    }
    for path in paths {
        let allocation = &mut allocations[path.index];
        allocation.is_short = path.capacity < 1.0;
        // A path that stalls or is congested has no steady capacity. If only that keeps it from a whole
        // copy, it is given every symbol, and sends what it can.
        let ratio = ratios[path.index];
        let whole = if k!("p.stallwhole", path.stalls() || path.congested) {
            ratio > 0.0 && ratio >= path.capacity.min(1.0)
        } else {
            k!(
                "p.allwhole",
                ratio >= 1.0 && !k!("p.overwhole", path.bursts_overflow),
                ratio > 0.0 && ratio >= path.capacity.min(1.0)
            )
        };
        allocation.copies = if whole { Share::ALL } else { allocation.sources };
    }
    // With only dense repairs beside the sources, a cut would have a receiver decode every symbol of all its
    // streams at once. So the second path spends its ratio on plain copies, and the repairs cover the rest.
    let second = paths.iter().filter(|path| !path.is_down()).nth(1);
    if let Some(path) = second.filter(|path| !path.bursts_overflow)
        && allocations[path.index].copies.size() == 0.0
    {
        allocations[path.index].copies = Share::default().next(ratios[path.index]);
    }
}

/// Whether second copies would take the room of the repairs, on lossy paths with a long window. A copy saves only its
/// own symbol, and is lost too now and then. A dense repair saves any, and such a stream can wait for it.
fn has_time_but_no_room(paths: &[PathEstimate]) -> bool {
    let is_tight = |path: &PathEstimate| path.room_for_repairs() < SPARE_CAPACITY;
    paths.iter().filter(|path| !path.is_down()).count() > 1
        && relied_on(paths).next().is_some_and(|first| first.loss >= LOSSY)
        && relied_on(paths).all(|path| is_tight(path) && path.window.duration > LONG_WINDOW)
}

/// Layer 3.
fn assign_repairs(
    goal: Goal,
    paths: &[PathEstimate],
    ratios: &Ratios,
    allocations: &mut [Allocation],
) {
    // Copies and sparse repairs of a burst that overflows would leave its end unprotected. Dense
    // repairs cover all of it, however few get through.
    let overflow = relied_on(paths)
        .any(|path| path.bursts_overflow && !path.stalls() && ratios[path.index] >= 1.0);
    let mut stagger = false;
    for path in paths {
        let (allocation, profile) = (&mut allocations[path.index], RepairProfile::of(path));
        let whole = allocation.copies == Share::ALL;
        allocation.is_tight = k!("p.tight", path.capacity < SPARE_CAPACITY || path.bursts_overflow);
        allocation.is_reliable = path.is_clean() && !path.may_stall();
        let repairs = (ratios[path.index] - allocation.copies.size()).max(0.0);
        // A staggered copy is of use only if a quicker path brings its older symbol. If that path drops the stream,
        // one more loss leaves all later copies unsolved. It would soon be suspect, unless other streams hide that.
        // They cannot hide a stream that takes much of the path, which has no room for repairs instead.
        let is_hidden = k!("p.hidden", goal.is_minority && path.capacity_alone >= CHEAP_CAPACITY);
        allocation.staggered = k!("p.stagger", whole && stagger);
        stagger |= path.is_active()
            && k!("p.staggerloss", path.loss < MAX_LOSS_TO_STAGGER, true)
            && !is_hidden
            && k!(
                "p.staggerstall",
                allocation.sources == Share::ALL,
                allocation.sources == Share::ALL
                    && !path.has_queued
                    && !path.stalls()
                    && !allocation.is_tight
            )
            && k!("p.staggerbelow", repairs < profile.stagger_below, true);

        let sparse = whole && !k!("p.overdense", overflow) && repairs >= MIN_SPARSE_RATIO;
        allocation.dense = if sparse { repairs * profile.dense_share } else { repairs };
        allocation.sparse = repairs - allocation.dense;
        if sparse && k!("p.punctual", path.fade_excess() > 1.0) {
            allocation.window = path.window.punctual();
        }
        if whole && !allocation.staggered && !path.congested {
            // A relay that holds every symbol makes repairs as well as the sender, and spares the first
            // hop. The sender makes whatever the relay is not seen to make. A relay knows nothing of congestion.
            let added = path.recoded * ratios[path.index] - allocation.recoded;
            if allocation.dense == 0.0 && allocation.sparse > 0.0 && may_delegate(path) {
                // The relay's packets are counted against the sender's, which are now far fewer than the ratio.
                let made = k!("p.allowance", RECODED_ALLOWANCE, 1.0) * added / (1.0 + path.recoded);
                allocation.delegated = Some(made.clamp(0.0, allocation.sparse));
            }
            allocation.recoded += allocation.dense;
            // No repair of the relay's brings back what the first hop has lost.
            let most = allocation.dense / if path.first_hop_is_clean { 1.0 } else { 2.0 };
            allocation.dense -= added.clamp(0.0, most);
        }
    }
}

/// Whether the relay may make the sparse repairs: the loss must be behind it. It knows nothing of congestion
/// or stalls, so the sender keeps the repairs then.
fn may_delegate(path: &PathEstimate) -> bool {
    let is_steady = path.is_active() && !path.has_queued && !path.stalls();
    path.relay_repairs && is_steady && path.loss >= LOSSY
}

/// Makes a path that loses in long fades self-sufficient, if every other path is down or may stall.
/// A stall outlasts a fade, so a repair that needs a symbol from the other path is of no use in it.
fn stand_alone(paths: &[PathEstimate], allocations: &mut [Allocation]) {
    let mut steady = paths.iter().filter(|path| !path.is_down() && !path.may_stall());
    let (Some(path), None) = (steady.next(), steady.next()) else { return };
    let fades = path.proven_loss >= Some(LOSSY) && RepairProfile::of(path).dense_share == 0.0;
    if k!("p.alone", fades) && path.capacity >= 1.0 {
        let allocation = &mut allocations[path.index];
        (allocation.copies, allocation.staggered, allocation.repeats) =
            (Share::ALL, false, k!("p.alonefill", true));
        let spare = (path.room_for_repairs() - 1.0).clamp(0.0, 1.0);
        (allocation.sparse, allocation.dense, allocation.recoded) = (spare, 0.0, 0.0);
        allocation.delegated = None;
    }
}

/// Sends an urgent stream in full on every path that hardly notices it. With fewer than three active
/// paths it is also repeated: twice on the quickest path, and once on the others. With more, it is
/// repeated once on each path that loses packets, because a path that drops only this stream stays active.
///
/// Other streams fill queues and delay its packets, whatever the sender does. Where they are most of the
/// traffic it gets one more repeat, and their bytes in flight do not hold it back on any path.
fn repeat_where_cheap(goal: Goal, paths: &[PathEstimate], allocations: &mut [Allocation]) {
    let active = paths.iter().filter(|path| path.is_active()).count();
    allocations.iter_mut().for_each(|allocation| allocation.is_exempt = goal.is_minority);
    // Another urgent stream must not cost it its repeats, while there is room for them.
    let stands_alone: [_; MAX_PATHS] = std::array::from_fn(|index| allocations[index].repeats);
    let has_no_limit = goal.redundancy.budget.is_none() && goal.redundancy.target_miss.is_none();
    let is_cheap = |it: &PathEstimate| {
        let covers = |other: &PathEstimate| {
            other.index != it.index && other.is_active() && other.failure() < COVER_FAILURE
        };
        let is_sole = has_no_limit && !it.is_clean() && !paths.iter().any(covers);
        let least = if k!("p.sole", is_sole || k!("p.sole2", stands_alone[it.index])) {
            SOLE_PATH_CAPACITY
        } else {
            k!("p.cheap", CHEAP_CAPACITY, SOLE_PATH_CAPACITY)
        };
        it.capacity_alone >= least && it.capacity > MAX_RATIO
    };
    let cheap = paths.iter().filter(|path| !path.is_down() && is_cheap(path));
    for (rank, path) in cheap.enumerate() {
        let allocation = &mut allocations[path.index];
        let repeats = match active {
            3.. if path.is_clean() => 0.0,
            ..3 if rank == 0 => 2.0,
            _ => 1.0,
        };
        (allocation.copies, allocation.staggered) = (Share::ALL, false);
        (allocation.repeats, allocation.is_exempt) = (false, true);
        allocation.extra_repeat = k!("p.extra", goal.is_minority);
        // On the quickest path they do not wait for a proven rate, or the first messages would have none.
        let room = if rank == 0 && !path.congested { path.capacity } else { path.repair_capacity };
        let repeats = (room - 1.0).clamp(0.0, repeats);
        (allocation.sparse, allocation.dense, allocation.recoded) = (repeats, 0.0, 0.0);
        allocation.delegated = None;
    }
}

/// A share of a stream's symbols, evenly scattered through it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Share {
    from: f64,
    to: f64,
}

impl Share {
    pub const ALL: Self = Self { from: 0.0, to: 1.0 };

    pub fn size(self) -> f64 {
        self.to - self.from
    }

    /// The [points](Self::point_of) of its symbols.
    pub fn points(self) -> std::ops::Range<u32> {
        let point = |share: f64| (share * f64::from(1 << 24)).ceil() as u32;
        point(self.from)..point(self.to)
    }

    /// Multiples of the golden ratio fill an interval more evenly than those of any other number.
    #[inline]
    pub fn point_of(number: u64) -> u32 {
        (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u32
    }

    pub fn contains(self, number: u64) -> bool {
        self.points().contains(&Self::point_of(number))
    }

    /// The share of this `size` that follows this one, as far as there are symbols left.
    fn next(self, size: f64) -> Self {
        // Rounding must not leave a sliver of the symbols with no path.
        Self { from: self.to, to: if self.to + size > 0.999 { 1.0 } else { self.to + size } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Redundancy;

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
        assert_eq!((fibre.sources, fibre.fast_reports), (Share::ALL, false));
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
            allocate(goal, &[thin, PathEstimate { capacity, ..PATH(1, 50, 0.05) }])[0]
                .sources
                .size()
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
            assert_eq!(fibre.fast_reports, radio.ratio() + microwave.ratio() < 1.0);
            fibre.fast_reports
        };
        let [fibre, radio, microwave] = port();
        assert!(leans([fibre, radio, microwave]));
        assert!(!leans([PATH(0, 8, 0.002), radio, microwave]));
        assert!(!leans([fibre, PATH(1, 39, 0.05), microwave]));
    }
}

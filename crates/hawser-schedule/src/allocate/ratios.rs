//! The ratio that each path carries.
//!
//! The sender lists the cases that it has to survive. For each case it fills the paths that work in
//! that case, quickest first. Each path then takes its largest ratio over all the cases.

use arrayvec::ArrayVec;
use hawser_wire::{MAX_PATHS, TimeDelta};

use super::estimate::{LOSSY, PathEstimate};
use super::forecast::repairs_for;
use super::planner::Planner;
use super::reserve::FAILOVER_CAPACITY;

/// With no `target_miss`, the sender aims for this miss rate while that is cheaper than three
/// copies, which allows so many repairs for each symbol beside two copies...
const DEFAULT_TARGET: f64 = 2e-5;
pub const CHEAP_REPAIRS: f64 = 0.485;
/// ...and for this one at any cost. It leaves some margin under the promised 0.1%.
pub const PROMISE_TARGET: f64 = 6e-4;
/// Long fades are few, so their estimate is rough, and each costs many messages. So that margin grows with this power
/// of their length. From `journal/bugs/open/K10-video-misses-in-fades-of-15-ms.md`.
const MARGIN_GROWTH: i32 = 6;
/// A cut moves every connection to the slower paths at once. The margin waits this long, for a shared one to show its queue.
const MARGIN_AFTER: TimeDelta = TimeDelta::from_secs(1);

/// The repairs to add when only dense ones can be used and fades are long. From `journal/decisions/connection.md`.
const FORCED_DENSE_REPAIRS: f64 = 0.35;
/// A few repairs beside the sources repair a single loss sooner than a slower path can.
const MIN_REPAIRS: f64 = 0.02;
/// What three or more paths carry together while the quickest is clean: the sources, and enough dense
/// repairs on the others for the time between a cut and its detection.
const ONE_COPY_TOTAL: f64 = 2.4;
/// Those repairs leave about this share of the quickest path's losses missing. From `journal/decisions/repair-shape.md`,
/// "A cut that nobody has noticed".
const ONE_COPY_MISSES: f64 = 0.01;
/// The total may be raised to this, so that proportional shares meet the paths' needs...
const MAX_PROPORTIONAL_TOTAL: f64 = 3.0;
/// ...and a share counts as proportional if it is within this factor.
const PROPORTION_TOLERANCE: f64 = 1.05;
/// No path has a use for more than a source and two repeats.
pub const MAX_RATIO: f64 = 3.0;
/// A path that may stall gets repairs only for what it loses: so many for each lost packet.
const STALLING_REPAIRS_PER_LOSS: f64 = 10.0;

/// A ratio for each path, by its index in the configuration.
pub type Ratios = [f64; MAX_PATHS];
pub type Paths<'a> = ArrayVec<&'a PathEstimate, MAX_PATHS>;

impl Planner<'_> {
    /// The ratios for the case that every path works that is not down.
    pub fn usual(&self) -> Ratios {
        self.fill(|_| true)
    }

    /// Raises the `usual` ratios for the failures that may already have happened. A path that is
    /// not active may be cut. If no path is active, it may be the reports that are lost, and any
    /// one path may be cut.
    pub fn with_failures(&self, usual: Ratios) -> Ratios {
        let mut ratios = usual;
        let mut survive = |case: Ratios| {
            ratios.iter_mut().zip(case).for_each(|(ratio, needed)| *ratio = ratio.max(needed));
        };
        if !self.any_active {
            self.paths.iter().for_each(|cut| survive(self.fill(|path| path.index != cut.index)));
        } else if !self.usable().all(PathEstimate::is_active) {
            survive(self.fill(PathEstimate::is_active));
        }
        self.probe(&mut ratios);
        if self.goal.allowance.overdrawn {
            self.keep_within_budget(&mut ratios);
        }
        ratios
    }

    /// The other paths try the rate that a cut of the quickest would need beforehand, while a queue on them
    /// does no harm. Otherwise a radio with less room would be found out only after the cut. They keep
    /// that rate while the quickest may flap.
    fn probe(&self, ratios: &mut Ratios) {
        let Some(quickest) = self.paths.first().filter(|_| self.goal.allowance.ratio.is_infinite())
        else {
            return;
        };
        let needs = self.fill(|path| path.index != quickest.index);
        for path in self.paths.iter().filter(|path| !path.congested) {
            // A metered path would pay again for each small rise of the need. So it is enough that it has proven a copy.
            let most = if path.is_metered { path.capacity.min(1.0) } else { path.capacity };
            let wanted = most.min(needs[path.index] * FAILOVER_CAPACITY);
            if path.repair_capacity < wanted || quickest.may_flap {
                ratios[path.index] = ratios[path.index].max(needs[path.index]);
            }
        }
    }

    /// The ratios for the case that exactly the paths work for which `works` is true.
    fn fill(&self, works: impl Fn(&PathEstimate) -> bool) -> Ratios {
        let mut paths: Paths<'_> = self.usable().filter(|it| works(it)).collect();
        let mut ratios = Ratios::default();
        if paths.is_empty() {
            return ratios;
        }
        if let Some(path) = self.lean_path(&paths) {
            ratios[path.index] = 1.0 + MIN_REPAIRS;
            return ratios;
        }
        self.spare_metered(&mut paths);

        // Each path that carries a copy needs all of it: a path with less than the whole stream
        // cannot cover for another. A budget cuts the last copy short, and never the first.
        let copies = &paths[..self.copies(&paths)];
        let mut left = self.goal.allowance.ratio;
        let mut give = |path: &PathEstimate, wanted: f64| {
            ratios[path.index] += wanted.min(left);
            left -= wanted.min(left);
        };
        copies.iter().for_each(|path| give(path, 1.0));

        let others_repair = copies.len() == 1 && paths.len() > 1;
        let repairs = if others_repair { 0.0 } else { self.repairs(copies) }.max(MIN_REPAIRS);
        let second = copies.get(1).unwrap_or(&copies[0]);
        give(copies[0], repairs.min(1.0));
        give(second, repairs - repairs.min(1.0));

        // With two paths left after a cut, bytes beyond the needs would buy little.
        if paths.len() >= 3 || paths.len() == self.paths.len() {
            paths.retain(|path| !path.is_metered);
            self.spread_in_proportion(&paths, &mut ratios);
        }
        ratios
    }

    /// How many of the quickest paths carry a whole copy.
    fn copies(&self, paths: &[&PathEstimate]) -> usize {
        let [first, second, _, ..] = paths else { return paths.len() };
        // A path that is short of room cannot be counted on, whatever it has lost so far. A metered one is here only if
        // it is needed.
        if first.congested || second.congested || paths[2..].iter().any(|path| path.is_metered) {
            return paths.len();
        }
        let target = self.goal.redundancy.target_miss.unwrap_or(DEFAULT_TARGET);
        // A path that is new, or may be flapping, counts as lossy.
        let loss = first.proven_loss.filter(|_| !first.may_flap).unwrap_or(first.loss.max(LOSSY));
        let failure = loss + first.late;
        let is_free = !first.is_metered && !second.is_metered;
        if is_free && failure * ONE_COPY_MISSES <= target {
            return 1;
        }
        let mut miss = failure * second.failure();
        let further = paths[2..].iter().take_while(|path| {
            let needed = miss > target;
            miss *= path.failure();
            needed
        });
        2 + further.count()
    }

    /// The repairs for each symbol, beside a whole copy on each of `paths`.
    fn repairs(&self, paths: &[&PathEstimate]) -> f64 {
        let cheap = if paths.len() <= 2 { CHEAP_REPAIRS } else { 0.0 };
        let is_new = |it: &PathEstimate| {
            // A path that is healthy again, and not yet active, has not just failed.
            let has_just_failed = it.failing_for > TimeDelta::ZERO && it.failing_for < MARGIN_AFTER;
            !it.is_active() && has_just_failed && it.delay < paths[0].delay
        };
        let excess = if self.paths.iter().any(is_new) { 1.0 } else { paths[0].fade_excess() };
        // The promise counts messages. The
        // power is from `journal/bugs/fixed/MS3-packets-of-1400-bytes-miss.md`.
        let margin = excess.powi(MARGIN_GROWTH) * self.goal.symbols_per_message.powi(2);
        let repairs = match self.goal.redundancy.target_miss {
            Some(target) => repairs_for(paths, target),
            None => repairs_for(paths, DEFAULT_TARGET)
                .min(cheap)
                .max(repairs_for(paths, PROMISE_TARGET / margin)),
        };
        // Bursts that overflow get only dense repairs, and in long fades it takes more of those.
        let forced_dense = paths.len() <= 2
            && repairs > MIN_REPAIRS
            && paths.iter().any(|path| path.bursts_overflow)
            && paths[0].fades();
        repairs + if forced_dense { FORCED_DENSE_REPAIRS } else { 0.0 }
    }

    /// Raises the `needs` towards shares in proportion to the paths' capacities.
    fn spread_in_proportion(&self, paths: &[&PathEstimate], needs: &mut Ratios) {
        let capacity: f64 = paths.iter().map(|path| path.capacity).sum();
        let share = |path: &PathEstimate| path.capacity / capacity;
        let needed: f64 = needs.iter().sum();
        let least = if paths.len() >= 3 { needed.max(ONE_COPY_TOTAL) } else { needed };
        let total = paths
            .iter()
            .map(|path| needs[path.index] / (share(path) * PROPORTION_TOLERANCE))
            .filter(|&total| total <= MAX_PROPORTIONAL_TOTAL)
            .fold(least, f64::max)
            .min(self.goal.allowance.ratio);
        // What is left after the needs goes to the paths that are below their share.
        let shortfall = |path: &PathEstimate, need: f64| (total * share(path) - need).max(0.0);
        let shortfalls: f64 = paths.iter().map(|path| shortfall(path, needs[path.index])).sum();
        let scale = ((total - needed) / shortfalls.max(f64::EPSILON)).clamp(0.0, 1.0);
        for path in paths {
            let need = &mut needs[path.index];
            *need = (*need + shortfall(path, *need) * scale).min(MAX_RATIO);
        }
    }

    /// Being ready for several cases can cost more than any one of them. The paths that are not
    /// active give way first.
    fn keep_within_budget(&self, ratios: &mut Ratios) {
        let allowance = self.goal.allowance.ratio;
        let inactive = || self.paths.iter().filter(|path| !path.is_active()).map(|path| path.index);
        let excess = ratios.iter().sum::<f64>() - allowance;
        let theirs: f64 = inactive().map(|index| ratios[index]).sum();
        if excess > 0.0 {
            // They keep a little, to show if they work.
            let share = (1.0 - excess / theirs).max(MIN_REPAIRS);
            inactive().for_each(|index| ratios[index] *= share);
        }
        // With a budget for two whole copies, it is better to stay in debt than to cut into either.
        let total: f64 = ratios.iter().sum();
        if total > allowance && allowance < 2.0 {
            ratios.iter_mut().for_each(|ratio| *ratio *= allowance / total);
        }
    }

    /// Cuts each ratio to what its path can carry, and moves the excess to the quickest paths that
    /// have room. Also returns what each path could not take.
    pub fn fit_to_capacity(&self, mut ratios: Ratios) -> (Ratios, Ratios) {
        // The margin that protects a congested path from repairs does not apply to its first copy.
        let limit = |path: &PathEstimate| {
            let useful = if path.may_stall() {
                1.0 + path.measured_loss() * STALLING_REPAIRS_PER_LOSS
            } else {
                MAX_RATIO
            };
            path.capacity.min(path.room_for_repairs().max(1.0)).min(useful)
        };
        let mut excesses = Ratios::default();
        for path in self.paths {
            excesses[path.index] = (ratios[path.index] - limit(path)).max(0.0);
            ratios[path.index] = ratios[path.index].min(limit(path));
        }
        let mut excess: f64 = self.relied_on().map(|path| excesses[path.index]).sum();
        for path in self.relied_on() {
            if excess <= 0.0 || (path.is_metered && ratios[path.index] == 0.0) {
                continue;
            }
            // More than a path would need if it were alone is only in the way of its sources.
            let most = limit(path).min(1.0 + repairs_for(&[path], PROMISE_TARGET));
            let taken = (most - ratios[path.index]).clamp(0.0, excess);
            ratios[path.index] += taken;
            excess -= taken;
        }
        (ratios, excesses)
    }
}

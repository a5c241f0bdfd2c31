//! Which paths are kept in reserve: metered ones that the promise does not need, and under `lean` all but the quickest.
//!
//! A path in reserve carries only control packets. When another fails, it starts with the symbols that are still live.
//! See `journal/decisions/metered-paths.md`.

use hawser_wire::{GUARD, TimeDelta};

use super::estimate::{CLEAN_LOSS, PathEstimate};
use super::forecast::repairs_for;
use super::planner::Planner;
use super::ratios::{CHEAP_REPAIRS, PROMISE_TARGET, Paths, Ratios};
use crate::Policy;
use crate::estimate::FAST_DETECTION;

/// The capacity that a path needs to carry a stream alone, and to resend its live window as well.
pub const FAILOVER_CAPACITY: f64 = 1.25;

impl Planner<'_> {
    /// The one path that `lean` uses, if one is enough. It is the quickest, but a metered one comes last.
    pub fn lean_path<'a>(&self, paths: &[&'a PathEstimate]) -> Option<&'a PathEstimate> {
        if self.goal.redundancy.policy != Some(Policy::Lean) {
            return None;
        }
        let path = *paths.iter().min_by_key(|path| path.is_metered)?;
        let stand_in = paths.iter().find(|it| it.index != path.index)?;
        can_lean(path, stand_in).then_some(path)
    }

    /// Leaves out the metered `paths` that the others can do without, slowest first.
    pub fn spare_metered(&self, paths: &mut Paths<'_>) {
        while let Some(rank) = paths.iter().rposition(|path| path.is_metered) {
            let metered = paths.remove(rank);
            if !self.are_enough(paths, metered) {
                return paths.insert(rank, metered);
            }
        }
    }

    /// Whether `paths` keep the promise by themselves, and through a cut until `stand_in` has taken over.
    fn are_enough(&self, paths: &[&PathEstimate], stand_in: &PathEstimate) -> bool {
        let mut sound =
            paths.iter().filter(|it| it.can_carry() && !it.congested && !it.bursts_overflow);
        match (sound.next(), sound.next()) {
            (Some(&first), Some(&second)) => {
                let target = self.goal.redundancy.target_miss.unwrap_or(PROMISE_TARGET);
                !first.may_flap
                    && repairs_for(&[first, second], target)
                        <= CHEAP_REPAIRS.min(first.capacity - 1.0)
            }
            (Some(only), None) => !only.may_flap && can_lean(only, stand_in),
            (None, _) => false,
        }
    }

    /// The first path in use, if the `usual` ratios do not cover it and the others could. With it comes the time that the
    /// detection of its cut has to spare.
    ///
    /// This must not depend on whether the path is active. Fast reports make a path suspect sooner, so each would switch
    /// the other on and off.
    pub fn uncovered(&self, usual: &Ratios) -> Option<(usize, TimeDelta)> {
        let first = self.usable().find(|path| usual[path.index] > 0.0)?;
        let mut others = self.usable().filter(|path| path.index != first.index);
        let cover: f64 = others.clone().map(|path| usual[path.index]).sum();
        let capacity: f64 = others.clone().map(|path| path.capacity).sum();
        let stand_in = others.next().filter(|_| cover < 1.0 && capacity > 1.0)?;
        Some((first.index, spare_time(first, stand_in).unwrap_or_default()))
    }
}

/// Whether `path` can carry the stream alone, and `stand_in` has the time and the room to resend the live window after a cut.
pub fn can_lean(path: &PathEstimate, stand_in: &PathEstimate) -> bool {
    path.proven_loss.is_some_and(|loss| loss + path.late < CLEAN_LOSS)
        && path.capacity.min(stand_in.capacity) > FAILOVER_CAPACITY
        && spare_time(path, stand_in).is_some()
}

/// The time that the oldest symbol has left when a cut of `path` is detected. It may use half of the guard time.
fn spare_time(path: &PathEstimate, stand_in: &PathEstimate) -> Option<TimeDelta> {
    let (needed, left) = (path.rtt + FAST_DETECTION, stand_in.window.duration + GUARD / 2);
    (needed <= left).then(|| left - needed)
}

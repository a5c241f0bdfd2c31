//! How one path protects a stream beyond its copy. It has one [`Repairs`]: the first in that list which applies.

use hawser_wire::TimeDelta;

use super::allocation::{Allocation, Share};
use super::coding::Coding;
use super::estimate::{COVER_FAILURE, LOSSY, PathEstimate};
use super::goal::Goal;
use super::hop_receipts::Receipts;
use super::planner::{Load, Loads, Planner};
use super::ratios::MAX_RATIO;

/// A path with this capacity carries three copies of a stream in under a third of its rate.
pub const CHEAP_CAPACITY: f64 = 10.0;
/// Where no other path covers its losses, three copies of an urgent stream may take three quarters.
const SOLE_PATH_CAPACITY: f64 = 4.0;
/// A stream's repeats and filler may leave in one burst with its messages on a path that has this capacity. On a thinner one
/// they take too long.
const RIDING_CAPACITY: f64 = 100.0;

enum Repairs {
    /// The stream is urgent, and the path hardly notices it. Each symbol has so many plain repeats.
    Urgent(f64),
    /// The path adds nothing blindly: it is in reserve, its hops repair by receipts, or the policy is `copies`.
    None,
    /// It fades, and can count on no other path. Late repeats take all its spare rate, which is planned as this ratio.
    Alone(f64),
    /// It fades, and the stream is [slow](super::slow_streams). Each symbol has so many plain repeats.
    Slow(f64),
    Coded(Coding),
}

pub struct Protection {
    repairs: Repairs,
    receipts: Option<Receipts>,
    packet_gap: Option<TimeDelta>,
    /// Its repairs must not leave early to share a send.
    is_punctual: bool,
}

impl Protection {
    pub fn choose(
        planner: &Planner<'_>,
        loads: &Loads,
        path: &PathEstimate,
        filler_window: Option<TimeDelta>,
    ) -> Self {
        let load = &loads[path.index];
        let is_reserve = path.is_metered && load.ratio == 0.0;
        let urgent = planner.urgent_repeats(path).filter(|_| !is_reserve).map(Repairs::Urgent);
        let receipts = planner.receipts(loads, path).filter(|_| !planner.only_copies());
        if is_reserve || planner.only_copies() {
            let repairs = urgent.unwrap_or(Repairs::None);
            return Self { repairs, receipts, packet_gap: None, is_punctual: false };
        }
        let is_repaired_by_hops = receipts.is_some_and(|it| it.replace_repairs);
        let filler_window =
            filler_window.filter(|_| !(path.is_down() || path.congested || path.is_overloaded));
        let is_slow = filler_window.is_some() && path.fades() && planner.has_room_to_repeat(path);
        let is_sparse = planner.allows_sparse(loads, path);
        let repairs = urgent.unwrap_or_else(|| {
            if is_repaired_by_hops {
                Repairs::None
            } else if planner.stands_alone(path) {
                Repairs::Alone((path.room_for_repairs() - 1.0).clamp(0.0, 1.0))
            } else if is_slow {
                Repairs::Slow((load.ratio - 1.0).max(1.0))
            } else {
                Repairs::Coded(planner.coding(loads, path, is_sparse))
            }
        });
        Self {
            repairs,
            receipts,
            packet_gap: filler_window
                .filter(|_| !is_repaired_by_hops)
                .map(|window| planner.packet_gap(path, window)),
            is_punctual: is_slow || (is_sparse && path.fade_excess() > 1.0),
        }
    }

    /// Its part of the path's allocation.
    pub fn allocation(self, goal: Goal, path: &PathEstimate, load: &Load) -> Allocation {
        let plain = Allocation {
            copies: load.copies,
            hop_receipts: self.receipts.is_some(),
            may_skip: self.receipts.is_some_and(|it| it.may_skip),
            packet_gap: self.packet_gap,
            is_exempt: goal.urgent && goal.is_minority,
            window: if self.is_punctual { path.window.punctual() } else { path.window },
            ..Allocation::default()
        };
        // Beside busier streams a send of its own is no great cost. A long message is a burst, which its repeats would double.
        let may_ride =
            !goal.is_minority && goal.symbols_per_message < 2.0 && path.capacity >= RIDING_CAPACITY;
        let repeated = |sparse| Allocation { copies: Share::ALL, sparse, may_ride, ..plain };
        match self.repairs {
            // Other streams fill queues and delay its packets. Where they are most of the traffic, it gets one more repeat.
            Repairs::Urgent(repeats) => {
                Allocation { is_exempt: true, extra_repeat: goal.is_minority, ..repeated(repeats) }
            }
            Repairs::None => plain,
            Repairs::Alone(spare) => {
                Allocation { repeats: true, may_ride: false, ..repeated(spare) }
            }
            Repairs::Slow(repeats) => repeated(repeats),
            Repairs::Coded(Coding { staggered, sparse, dense, recoded, delegated }) => {
                Allocation { staggered, sparse, dense, recoded, delegated, ..plain }
            }
        }
    }
}

impl Planner<'_> {
    /// Whether it loses in long fades, while every other path is down or may stall. A stall outlasts a fade, so a repair
    /// that needs a symbol from the other path is of no use in it.
    fn stands_alone(&self, path: &PathEstimate) -> bool {
        path.proven_loss >= Some(LOSSY)
            && self.goal.has_no_limit()
            && path.capacity >= 1.0
            && self.usable().filter(|it| !it.may_stall()).map(|it| it.index).eq([path.index])
            && path.fades()
    }

    /// The repeats of an urgent stream, on a path that hardly notices it. A budget does not limit them: it counts headers
    /// too, so it would leave short commands with none.
    ///
    /// With fewer than three active paths there are two on the quickest, and one on the others. With more, there is one
    /// on each path that loses packets, because a path that drops only this stream stays active.
    fn urgent_repeats(&self, path: &PathEstimate) -> Option<f64> {
        if !self.goal.urgent {
            return None;
        }
        let rank =
            self.usable().filter(|it| self.is_cheap(it)).position(|it| it.index == path.index)?;
        let repeats = match self.paths.iter().filter(|it| it.is_active()).count() {
            3.. if path.is_clean() => 0.0,
            ..3 if rank == 0 => 2.0,
            _ => 1.0,
        };
        // On the quickest path they do not wait for a proven rate, or the first messages would have none.
        let room = if rank == 0 && !path.congested { path.capacity } else { path.repair_capacity };
        Some((room - 1.0).clamp(0.0, repeats))
    }

    fn is_cheap(&self, path: &PathEstimate) -> bool {
        let covers = |other: &PathEstimate| {
            other.index != path.index && other.is_active() && other.failure() < COVER_FAILURE
        };
        let is_sole = || {
            (self.goal.has_no_limit() && !path.is_clean() && !self.paths.iter().any(covers))
                || self.stands_alone(path)
        };
        // Another urgent stream must not cost it its repeats, while there is room for them.
        path.capacity > MAX_RATIO
            && (path.capacity_alone >= CHEAP_CAPACITY
                || (path.capacity_alone >= SOLE_PATH_CAPACITY && is_sole()))
    }
}

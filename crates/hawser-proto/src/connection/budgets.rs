//! The limits on the work of a connection's receive streams: over time, and in one round of polling.
//!
//! They belong to the connection and not to a session, so a new handshake does not refill them.
//!
//! All streams draw on the same budgets, but a more urgent one may draw deeper. So when there is too
//! much work, the least urgent stream stops first, and gets only what the others leave.

use std::net::SocketAddr;

use hawser_codec::Work;
use hawser_trunk::PathConfig;
use hawser_wire::format::Kind;
use hawser_wire::format::hop::{LEAST_URGENT_BYTES, URGENT_RATE};
use hawser_wire::pacer::Pacer;
use hawser_wire::work_budget::WorkBudget;
use hawser_wire::{Rate, Time, TimeDelta};

use crate::relay_budgets::{AssuredShare, RelayBudgets};

/// The depth of the sender's budget. It covers recovery from a long fade, and the packets that
/// waited in the socket while the process was paused.
const SENDER_DEPTH: TimeDelta = TimeDelta::from_millis(500);
/// The depth of each relay's budget.
const RELAY_DEPTH: TimeDelta = TimeDelta::from_millis(100);
/// A relay's budget is sized for its path's rate divided by this. At most a third of a path's
/// packets are recoded ones.
const RELAY_RATE_DIVISOR: u64 = 3;
/// `poll_event` returns `None` after this much work, so that the driver can serve other connections.
const WORK_PER_POLL: Work = Work::from_micros(150);
/// The delay before polling continues. It is not zero, so that simulated time always advances.
const POLL_GAP: TimeDelta = TimeDelta::from_micros(1);

/// The least urgent work may use this share of a budget's depth.
const LEAST_DEPTH: f64 = 2.0 / 3.0;

/// The share of a budget's depth that one stream may use.
#[derive(Clone, Copy, Debug, Default)]
pub struct Depth {
    /// Repairs stop first. A dropped source would have to be decoded, which is more work still.
    repairs: f64,
    other: f64,
}

impl Depth {
    /// For a stream that is more urgent than `above` levels of urgency, of `levels` in all.
    pub fn new(above: usize, levels: usize) -> Self {
        let step = (1.0 - LEAST_DEPTH) / (2 * levels - 1) as f64;
        let repairs = LEAST_DEPTH + step * (2 * above) as f64;
        Self { repairs, other: repairs + step }
    }
}

pub struct Budgets {
    /// For what the sender causes: decoding its packets, and delivery.
    sender: WorkBudget,
    /// For each path's recoded packets. A relay cannot use up the budget of anyone else.
    relays: Vec<RecodedBudget>,
    /// The work since `poll_event` last returned `None`.
    this_poll: Work,
    /// This round of polling, and the last, left work for which the budget has room.
    stopped_early: bool,
    unfinished: bool,
    total: Work,
    /// Packets that were not handled, because a budget was used up.
    pub dropped_packets: u64,
    /// For the symbols that are [taken early](super::Connection::take_early). It is a relay's allowance.
    early: Pacer,
}

/// For one path's recoded packets.
struct RecodedBudget {
    budget: WorkBudget,
    assured: AssuredShare,
    /// The work of audits that the thread's budget for the relay has not been told of.
    audits: Work,
}

impl Budgets {
    pub fn new(paths: &[PathConfig]) -> Self {
        let rate = paths.iter().fold(0, |sum: u64, path| sum.saturating_add(path.rate.0));
        let relay = |path: &PathConfig| RecodedBudget {
            budget: WorkBudget::new(Rate(path.rate.0 / RELAY_RATE_DIVISOR), RELAY_DEPTH),
            assured: AssuredShare::default(),
            audits: Work(0),
        };
        Self {
            sender: WorkBudget::new(Rate(rate), SENDER_DEPTH),
            relays: paths.iter().map(relay).collect(),
            this_poll: Work(0),
            stopped_early: false,
            unfinished: false,
            total: Work(0),
            dropped_packets: 0,
            early: Pacer::new(URGENT_RATE),
        }
    }

    /// Call it when the rates of the paths have changed.
    pub fn set_rates(&mut self, paths: &[PathConfig]) {
        *self =
            Self { total: self.total, dropped_packets: self.dropped_packets, ..Self::new(paths) };
    }

    /// Whether to handle a source or a repair.
    pub fn admits_data(&self, now: Time, kind: Kind, depth: Depth) -> bool {
        self.sender.room_at(if kind == Kind::Source { depth.other } else { depth.repairs }) <= now
    }

    pub fn admits_recoded(
        &self,
        now: Time,
        (path, relay): (usize, SocketAddr),
        depth: Depth,
        thread: &mut RelayBudgets,
    ) -> bool {
        let RecodedBudget { budget, assured, .. } = &self.relays[path];
        budget.room_at(depth.other) <= now && thread.admits(now, relay, assured)
    }

    pub fn charge_data(&mut self, now: Time, work: Work) {
        self.sender.charge(now, work);
        self.total += work;
    }

    /// `done` is the work that a recoded packet has taken. If it has added a row, `to_solve` is what that may take
    /// later. The relay pays that now, since it can leave the last step to a packet of the sender's.
    pub fn charge_recoded(
        &mut self,
        now: Time,
        (path, relay): (usize, SocketAddr),
        (done, to_solve): (Work, Work),
        thread: &mut RelayBudgets,
    ) {
        let RecodedBudget { budget, assured, audits } = &mut self.relays[path];
        budget.charge(now, done);
        thread.charge(now, relay, assured, done.max(to_solve) + std::mem::take(audits));
        self.total += done;
    }

    pub fn charge_audit(&mut self, now: Time, path: usize, work: Work) {
        self.relays[path].budget.charge(now, work);
        self.relays[path].audits += work;
        self.total += work;
    }

    pub fn charge_poll(&mut self, now: Time, work: Work) {
        self.sender.charge(now, work);
        self.this_poll += work;
        self.total += work;
    }

    /// When polling may take its next step for a stream, if that is not now.
    pub fn poll_blocked_until(&mut self, now: Time, depth: Depth) -> Option<Time> {
        let (room_at, is_over) = (self.sender.room_at(depth.other), self.round_is_over());
        self.stopped_early |= is_over && room_at <= now;
        (is_over || room_at > now).then(|| room_at.max(now + POLL_GAP))
    }

    /// Whether this round of polling has done all that one may.
    pub fn round_is_over(&self) -> bool {
        self.this_poll >= WORK_PER_POLL
    }

    /// A round that is over may do as much again to report losses. Those of an unordered stream are many short ranges.
    pub fn has_room_for_losses(&self) -> bool {
        self.this_poll < WORK_PER_POLL + WORK_PER_POLL
    }

    /// Records that a round of polling has ended.
    pub fn finish_poll(&mut self) {
        (self.this_poll, self.unfinished) = (Work(0), std::mem::take(&mut self.stopped_early));
    }

    pub fn is_unfinished(&self) -> bool {
        self.unfinished
    }

    /// Counts a symbol of so many `bytes` that is to be taken early, and returns whether it may be.
    pub fn admit_early(&mut self, now: Time, bytes: usize) -> bool {
        self.early.admit(now, bytes.max(LEAST_URGENT_BYTES), RELAY_DEPTH)
    }

    /// All the work that has been charged.
    pub fn total(&self) -> Work {
        self.total
    }
}

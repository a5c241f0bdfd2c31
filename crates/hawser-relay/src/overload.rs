//! What a relay's thread does when it has more work than time: it refuses some connections, to keep the
//! others whole.
//!
//! A thread that is too slow for all its connections drops a part of each, and their senders answer with
//! more repairs. So it first stops recoding. If it is still behind, it carries only a *share* of its
//! connections. It tells the others, which move to another relay or stop sending on this path. The
//! share follows the thread's [line](hawser_plane::line). It sheds nothing of the connections that it carries: a shed
//! packet still costs half, so a small excess would reach nearly all of them.
//!
//! A connection is first left with only its urgent streams, and loses
//! those only when no connection has anything else.
//! `journal/decisions/relay-overload.md` has the measurements.

use hawser_plane::line::{Line, Worked};
use hawser_wire::{ConnectionId, DropReason, Time, TimeDelta};

/// A thread is late if its input has waited this long, and more waits. That is more than a busy host's usual stalls.
const MAX_WAIT: TimeDelta = TimeDelta::from_millis(8);
/// After a longer turn the thread has not caught up, even if it has emptied its socket.
const LONGEST_TURN: TimeDelta = TimeDelta::from_millis(4);
/// A longer wait loses packets, in the socket or as stale.
const LOSSY_WAIT: TimeDelta = TimeDelta::from_millis(30);
/// For how long it tells its connections that it has dropped their packets.
const DROPS_TOLD_FOR: TimeDelta = TimeDelta::from_millis(60);
/// A queue drains if its wait falls to this share in one of the line's windows.
const DRAINS_TO: f64 = 0.97;
const LEAST_SHARE: f64 = 1.0 / 64.0;
/// The most that it takes all connections to cost while they are refused, beside what their being carried adds.
const MOST_FIXED_COST: f64 = 0.25;

/// A number from 0 to 1. The connections with the highest are refused first.
#[derive(Clone, Copy, Debug)]
pub struct Rank(pub f32);

/// What a relay forwards of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Everything,
    /// Its urgent streams, and its control packets if it has any such stream.
    Urgent,
    Nothing,
}

/// What a relay's driver knows when it has read a batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// How long the oldest datagram of the batch has waited.
    pub longest_wait: TimeDelta,
    /// The same for the newest.
    pub waited: TimeDelta,
    /// More datagrams wait in the socket.
    pub has_more: bool,
    /// The datagrams that the socket has dropped since the last batch.
    pub overflowed: u64,
}

/// What became of one input.
#[derive(Clone, Copy)]
pub enum Demand {
    /// It is a carried connection's, and within that connection's limits.
    Honest,
    Refused,
    /// Anyone could have sent it, one connection sends more than is fair, or it is a call in a rush.
    Excess,
}

impl Demand {
    pub fn of(outcome: Result<(), DropReason>) -> Self {
        match outcome {
            Ok(()) | Err(DropReason::Stale) => Self::Honest,
            Err(DropReason::Overloaded) => Self::Refused,
            Err(_) => Self::Excess,
        }
    }
}

/// The shares of the connections that a thread carries whole, and that it carries at all.
#[derive(Clone, Copy, PartialEq)]
struct Shares {
    whole: f64,
    urgent: f64,
}

pub struct Overload {
    line: Line,
    shares: Shares,
    /// Those that the connections were last told of.
    announced: Shares,
    /// The sources and repairs in the line's present window that are not urgent.
    pub bulk: u64,
    /// When it last dropped packets of connections that it carries, and whether they have yet to be told.
    dropped_at: Option<Time>,
    has_news_of_drops: bool,
    /// The last batch has left more in the socket.
    has_more: bool,
    is_late: bool,
}

impl Rank {
    /// Multiples of the golden ratio are evenly spread, for any run of ids. A connection's paths are 3/8
    /// apart, so it keeps one of three when all their relays carry half.
    pub fn of(connection: ConnectionId, path: u8) -> Self {
        let turns =
            connection.0.wrapping_mul(0x9E37_79B9).wrapping_add(u32::from(path * 3 % 8) << 29);
        Self((turns >> 8) as f32 / (1 << 24) as f32)
    }
}

impl Shares {
    const ALL: Self = Self { whole: 1.0, urgent: 1.0 };

    fn service(self, rank: Rank) -> Service {
        match f64::from(rank.0) {
            rank if rank < self.whole => Service::Everything,
            rank if rank < self.urgent => Service::Urgent,
            _ => Service::Nothing,
        }
    }

    /// Changes the load that it carries by `factor`. To refuse a connection saves only its share of the `bulk` records,
    /// and none of the `others`.
    fn scaled(self, factor: f64, [bulk, others]: [u64; 2]) -> Self {
        let Self { whole, urgent } = self;
        if urgent < 1.0 || (factor < 1.0 && whole == 0.0) {
            Self { whole, urgent: (urgent * factor).clamp(LEAST_SHARE, 1.0) }
        } else {
            let fixed = if bulk > 0 { whole * others as f64 / bulk as f64 } else { f64::INFINITY };
            let whole = whole + (factor - 1.0) * (whole + fixed.min(MOST_FIXED_COST));
            Self { whole: whole.clamp(0.0, 1.0), urgent }
        }
    }
}

impl Default for Overload {
    fn default() -> Self {
        let mut line = Line::default();
        // To a sender, a relay's queue is one of the path. So it goes by the least slack that a line takes.
        line.slack = Some(TimeDelta::ZERO);
        Self {
            line,
            shares: Shares::ALL,
            announced: Shares::ALL,
            bulk: 0,
            dropped_at: None,
            has_news_of_drops: false,
            has_more: false,
            is_late: false,
        }
    }
}

impl Overload {
    pub fn refuses_any(&self) -> bool {
        self.shares.whole < 1.0
    }

    pub fn service(&self, rank: Rank) -> Service {
        self.shares.service(rank)
    }

    /// Whether it is behind, or refuses some connections.
    pub fn is_overloaded(&self) -> bool {
        self.refuses_any() || self.line.load.is_behind
    }

    /// Whether recoding should stop.
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// Whether this turn may do work that can wait.
    pub fn has_time(&self) -> bool {
        !self.is_late && self.line.turn_wait() < LONGEST_TURN
    }

    /// Whether it has dropped packets of the connections that it carries, in a stall or an overload that is over.
    pub fn has_just_dropped(&self, now: Time) -> bool {
        self.dropped_at.is_some_and(|at| now - at < DROPS_TOLD_FOR)
    }

    pub fn note_clock(&mut self, now: Time) {
        self.line.note_clock(now);
    }

    /// Call it for each batch. The thread `is_shared` if it has several connections.
    pub fn note_batch(&mut self, now: Time, backlog: Backlog, is_shared: bool) {
        let Backlog { longest_wait, waited, has_more, overflowed } = backlog;
        self.line.note_clock(now);
        self.line.note_wait(longest_wait.max(waited));
        self.line.inputs.overflowed += overflowed;
        let load = self.line.load;
        self.has_more = has_more;
        self.is_late = load.is_behind || (has_more && (waited > MAX_WAIT || overflowed > 0));
        // Senders would take its queue for congestion, and their repairs could fill a thread that has room for all else.
        // But with nobody else to refuse, a lone connection's standing queue is congestion.
        let is_excused = if load.is_behind { is_shared } else { longest_wait > LOSSY_WAIT };
        if is_excused && !load.is_flooded {
            self.has_news_of_drops |= !self.has_just_dropped(now);
            self.dropped_at = Some(now);
        }
    }

    pub fn count(&mut self, demand: Demand) {
        let inputs = &mut self.line.inputs;
        match demand {
            Demand::Honest => inputs.honest += 1,
            Demand::Refused => {}
            Demand::Excess => inputs.junk += 1,
        }
    }

    /// If connections must be told of a change since the last call, a test for their ranks.
    pub fn take_change(&mut self) -> Option<impl Fn(Rank) -> bool + use<>> {
        let (old, new) = (std::mem::replace(&mut self.announced, self.shares), self.shares);
        let tells_all = std::mem::take(&mut self.has_news_of_drops);
        let differs = move |rank| old.service(rank) != new.service(rank);
        (old != new || tells_all).then_some(move |rank| tells_all || differs(rank))
    }

    /// Counts the time of a turn, and follows the line. Returns whether that has moved.
    pub fn note_turn(
        &mut self,
        now: Time,
        busy: TimeDelta,
        run_time: impl FnOnce() -> TimeDelta,
    ) -> bool {
        let worked = Worked { until: now, busy, may_rest: !self.has_more && busy < LONGEST_TURN };
        let (honest, last_wait) = (self.line.inputs.honest, self.line.load.wait);
        let Some(factor) = self.line.end_turn(worked, run_time) else { return false };
        // The line takes a long wait for shedding. Here a queue drains only if there is room.
        let drains = self.line.load.wait < last_wait.scaled(DRAINS_TO);
        let factor = if drains { factor.max(1.0) } else { factor };
        let (before, bulk) = (self.shares, std::mem::take(&mut self.bulk));
        self.shares = before.scaled(factor, [bulk, honest.saturating_sub(bulk)]);
        self.line.is_drawn = self.refuses_any();
        if factor < 1.0 {
            tracing::debug!(self.shares.whole, self.shares.urgent, "overloaded");
        } else if factor > 1.0 {
            self.line.note_step(now);
        }
        self.shares != before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_whose_first_batch_is_empty_makes_a_relay_refuse_nobody() {
        let ms = TimeDelta::from_millis;
        for stall in [100, 500, 1600] {
            let mut overload = Overload::default();
            let waits = std::iter::once(0).chain((0..stall).rev().step_by(4));
            for (since, waited) in (0..).zip(waits.map(ms)) {
                let (now, has_more) = (Time::default() + ms(stall + since), waited > ms(0));
                overload.note_batch(
                    now,
                    Backlog { longest_wait: waited, waited, has_more, overflowed: 0 },
                    true,
                );
                overload.count(Demand::Honest);
                overload.note_turn(now, ms(has_more.into()), || ms(since));
                assert!(!overload.refuses_any(), "{since} ms after a stall of {stall} ms");
            }
        }
    }
}

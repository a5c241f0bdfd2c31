//! What a relay's thread does when it has more work than time: it refuses some connections, to keep the
//! others whole.
//!
//! A thread that is too slow for all its connections drops a part of each, and their senders answer with
//! more repairs. So it first stops recoding. If it is still behind, it carries only a *share* of its
//! connections. It tells the others, which move to another relay or stop sending on this path. The
//! share follows the thread's [line](hawser_plane::line).
//!
//! The urgent streams have the first part of the share. So a connection is first left with only those, and
//! loses them only when no connection has anything else.
//! `journal/decisions/relay-overload.md` has the measurements.

use std::ops::RangeInclusive;

use hawser_plane::line::{Line, SHORTEST_HORIZON, Worked};
use hawser_wire::{ConnectionId, DropReason, Time, TimeDelta};

/// A thread is late if its input has waited this long. That is more than usual scheduling jitter, and a
/// small part of a deadline.
const MAX_WAIT: TimeDelta = TimeDelta::from_millis(4);
/// Input that waits this long in so many batches in a row stands in a queue, even if each empties the socket. A batch
/// can have 2,000 datagrams.
const STANDING_WAIT: TimeDelta = TimeDelta::from_millis(5);
const STANDING_BATCHES: u8 = 4;
/// The share does not grow beyond this load. Senders answer what a relay sheds with repairs, so one too many harms several.
const MAX_LOAD: f64 = 0.94;
/// A wait that grows by this much from one batch to the next shows a stall.
const STALL: TimeDelta = TimeDelta::from_millis(10);
/// A longer stall loses packets, in the socket or as stale. A shorter one does if it fills the socket.
const LOSSY_STALL: TimeDelta = TimeDelta::from_millis(30);
/// For how long it tells its connections that it has dropped their packets.
const DROPS_TOLD_FOR: TimeDelta = TimeDelta::from_millis(60);
const LEAST_SHARE: f64 = 1.0 / 64.0;
/// The part of the share that is for urgent streams. Too small a part costs a few more steps. With too large
/// a part, a little growth would bring back much video at once.
const URGENT_PARTS: RangeInclusive<f64> = 1.0 / 32.0..=1.0 / 3.0;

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

pub struct Overload {
    line: Line,
    share: f64,
    /// The part of that share whose packets in this batch have not waited too long.
    kept: f64,
    /// How much of the input was urgent when the overload began.
    urgent_part: f64,
    /// The urgent inputs of the line's present window.
    urgent: u64,
    /// The share that the connections were last told of.
    announced: f64,
    /// When it last dropped packets of connections that it carries, and whether they have yet to be told.
    dropped_at: Option<Time>,
    has_news_of_drops: bool,
    /// How long the last batch had waited, and whether it left more in the socket.
    last_wait: TimeDelta,
    has_more: bool,
    /// See [`STANDING_BATCHES`].
    slow_batches: u8,
    /// It is catching up after a stall that is not known to have lost anything.
    follows_stall: bool,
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

    fn service(self, share: f64, urgent_part: f64) -> Service {
        match f64::from(self.0) {
            rank if urgent_part + rank * (1.0 - urgent_part) < share => Service::Everything,
            rank if rank * urgent_part < share => Service::Urgent,
            _ => Service::Nothing,
        }
    }
}

impl Default for Overload {
    fn default() -> Self {
        let mut line = Line::default();
        // To a sender, a relay's queue is one of the path.
        line.set_horizon(SHORTEST_HORIZON);
        line.target = Some(MAX_LOAD);
        Self {
            line,
            share: 1.0,
            kept: 1.0,
            urgent_part: *URGENT_PARTS.start(),
            urgent: 0,
            announced: 1.0,
            dropped_at: None,
            has_news_of_drops: false,
            last_wait: TimeDelta::ZERO,
            has_more: false,
            slow_batches: 0,
            follows_stall: false,
            is_late: false,
        }
    }
}

impl Overload {
    pub fn refuses_any(&self) -> bool {
        self.share < 1.0
    }

    /// Whether it drops any packets of this batch.
    pub fn drops_any(&self) -> bool {
        self.refuses_any() || self.kept < 1.0
    }

    /// Whether it drops this batch's data of a connection that it carries, but for the urgent streams.
    pub fn sheds(&self, rank: Rank) -> bool {
        let carried = (self.share - self.urgent_part) / (1.0 - self.urgent_part);
        self.kept < 1.0 && f64::from(rank.0) > self.kept * carried
    }

    pub fn service(&self, rank: Rank) -> Service {
        if self.refuses_any() {
            rank.service(self.share, self.urgent_part)
        } else {
            Service::Everything
        }
    }

    /// Whether it needs to know which records are urgent.
    pub fn minds_urgency(&self) -> bool {
        self.refuses_any() || self.line.load.is_behind
    }

    /// Whether recoding should stop.
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// Whether it has dropped packets of the connections that it carries, in a stall or an overload that is over.
    pub fn has_just_dropped(&self, now: Time) -> bool {
        self.dropped_at.is_some_and(|at| now - at < DROPS_TOLD_FOR)
    }

    /// Call it for each batch.
    pub fn note_batch(&mut self, now: Time, backlog: Backlog) {
        let Backlog { longest_wait, waited, has_more, overflowed } = backlog;
        // Repairs for what a stall has dropped could fill a thread that has room for everything else.
        let stall = longest_wait - std::mem::replace(&mut self.last_wait, longest_wait);
        // A socket tells of its drops only with the first datagram that came after them.
        self.follows_stall |= stall > STALL;
        if stall > LOSSY_STALL || (self.follows_stall && overflowed > 0) {
            (self.dropped_at, self.has_news_of_drops) = (Some(now), true);
            self.follows_stall = false;
        }
        let is_slow = longest_wait > STANDING_WAIT;
        self.follows_stall &= has_more || is_slow;
        self.slow_batches = if is_slow { self.slow_batches.saturating_add(1) } else { 0 };
        self.line.note_clock(now);
        self.line.note_wait(longest_wait.max(waited));
        self.line.inputs.overflowed += overflowed;
        let load = self.line.load;
        self.is_late = (has_more && (waited > MAX_WAIT || overflowed > 0))
            || self.slow_batches >= STANDING_BATCHES;
        self.kept =
            if load.is_behind && !load.is_flooded { self.line.last_place(waited) } else { 1.0 };
        self.has_more = has_more;
        if self.kept < 1.0 && !self.has_just_dropped(now) {
            (self.dropped_at, self.has_news_of_drops) = (Some(now), true);
        }
    }

    pub fn count(&mut self, demand: Demand) {
        match demand {
            Demand::Honest => self.line.inputs.honest += 1,
            Demand::Refused => {}
            Demand::Excess => self.line.inputs.junk += 1,
        }
    }

    /// Counts an input that is also urgent.
    pub fn count_urgent(&mut self) {
        self.urgent += 1;
    }

    /// If connections must be told of a change since the last call, a test for their ranks.
    pub fn take_change(&mut self) -> Option<impl Fn(Rank) -> bool + use<>> {
        let (old, new) = (std::mem::replace(&mut self.announced, self.share), self.share);
        let (part, tells_all) = (self.urgent_part, std::mem::take(&mut self.has_news_of_drops));
        let differs = move |rank: Rank| rank.service(old, part) != rank.service(new, part);
        (old != new || tells_all).then_some(move |rank| tells_all || differs(rank))
    }

    /// Counts the time of a turn, and follows the line.
    pub fn note_turn(&mut self, now: Time, busy: TimeDelta) {
        let honest = self.line.inputs.honest;
        let worked = Worked { until: now, busy, may_rest: !self.has_more && busy < MAX_WAIT };
        let Some(factor) = self.line.end_turn(worked) else { return };
        let urgent = std::mem::take(&mut self.urgent) as f64 / honest.max(1) as f64;
        if factor < 1.0 && self.announced == 1.0 {
            self.urgent_part = urgent.clamp(*URGENT_PARTS.start(), *URGENT_PARTS.end());
        }
        let factor = if self.line.load.busy > MAX_LOAD { factor.min(1.0) } else { factor };
        // Urgent streams are refused only if it was not enough to refuse all the others.
        let least = if self.share > self.urgent_part { self.urgent_part } else { LEAST_SHARE };
        self.share = (self.share * factor).clamp(least, 1.0);
        self.line.set_drawn(self.refuses_any());
        if factor < 1.0 {
            (self.dropped_at, self.has_news_of_drops) = (Some(now), true);
            tracing::debug!(share = self.share, "overloaded");
        }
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
                );
                overload.count(Demand::Honest);
                overload.note_turn(now, ms(has_more.into()));
                assert!(!overload.refuses_any(), "{since} ms after a stall of {stall} ms");
            }
        }
    }
}

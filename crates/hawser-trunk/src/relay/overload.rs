//! What a relay's thread does when it has more work than time: it refuses some connections, to keep the
//! others whole.
//!
//! A thread that is too slow for all its connections drops a part of each, and their senders answer with
//! more repairs. So it first stops recoding. If it is still behind, it carries only a *share* of its
//! connections. It tells the others, which move to another relay or stop sending on this path. The
//! share falls by as much as arrivals outrun the thread, and grows again as its load leaves room.
//!
//! The urgent streams have the first part of the share. So a connection is first left with only those, and
//! loses them only when no connection has anything else.
//! `journal/decisions/relay-overload.md` has the measurements.

use std::ops::RangeInclusive;

use hawser_wire::{ConnectionId, DropReason, Time, TimeDelta};

/// A thread is late if its input has waited this long. That is more than usual scheduling jitter, and a
/// small part of a deadline.
const MAX_WAIT: TimeDelta = TimeDelta::from_millis(4);
/// Input that always waits this long stands in a queue, even if each batch empties the socket. A batch can have
/// 2,000 datagrams.
const STANDING_WAIT: TimeDelta = TimeDelta::from_millis(5);
/// The share may fall after this much work without catching up.
const PERIOD: TimeDelta = TimeDelta::from_millis(40);
/// A batch counts as no more work than this, and the longest of a period as none. So a stall is not taken
/// for overload.
const LONGEST_BATCH: TimeDelta = TimeDelta::from_millis(10);
/// A longer stall loses packets, in the socket or as stale. A shorter one does if it fills the socket.
const LOSSY_STALL: TimeDelta = TimeDelta::from_millis(30);
/// What one step leaves of the share. If it would leave more, the thread is catching up.
const STEPS: RangeInclusive<f64> = 0.25..=0.97;
/// What a step for a standing queue leaves at most.
const STANDING_STEP: f64 = 0.94;
/// After a step, the refused senders need a round trip to stop.
const STOPS_WITHIN: TimeDelta = TimeDelta::from_millis(60);
const LEAST_SHARE: f64 = 1.0 / 64.0;
/// The part of the share that is for urgent streams. Too small a part costs a few more steps. With too large
/// a part, a little growth would bring back much video at once.
const URGENT_PARTS: RangeInclusive<f64> = 1.0 / 32.0..=1.0 / 3.0;
/// A packet of a refused connection costs about so many times less than one that is forwarded.
const REFUSAL_DISCOUNT: u64 = 8;
/// The share is set so that the thread is expected to be this busy, measured over so long.
const TARGET_LOAD: f64 = 0.97;
const LOAD_INTERVAL: TimeDelta = TimeDelta::from_millis(60);
/// A connection that is carried again takes up to this long to hear of it and to send in full.
const RESUMES_WITHIN: TimeDelta = TimeDelta::from_millis(150);
/// Its sender distrusts the path at first, and sends about so many times as much.
const RESUMED_COST: f64 = 1.35;
/// With more input a thread works in longer batches, which cost less for each packet. So its load understates
/// its room, and the share grows by at least this much if that fits.
const LEAST_GROWTH: f64 = 1.04;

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
    /// The same, but it has waited too long.
    Stale,
    Refused,
    /// Anyone could have sent it, one connection sends more than is fair, or it is a call in a rush.
    Excess,
}

impl Demand {
    pub fn of(outcome: Result<(), DropReason>) -> Self {
        match outcome {
            Ok(()) => Self::Honest,
            Err(DropReason::Stale) => Self::Stale,
            Err(DropReason::Overloaded) => Self::Refused,
            Err(_) => Self::Excess,
        }
    }
}

pub struct Overload {
    share: f64,
    /// How much of the input was urgent when the overload began.
    urgent_part: f64,
    /// The share whose load the thread now feels, and the one that it will feel from that time.
    settled: f64,
    settling: (f64, Time),
    /// The share that the connections were last told of, and when it may fall again.
    announced: f64,
    may_fall_at: Time,
    /// When it last stalled, or took a step after drops, and whether the connections have yet to be told.
    dropped_at: Option<Time>,
    has_news_of_drops: bool,
    /// How long the last batch had waited.
    last_wait: TimeDelta,
    /// It is catching up after a stall that is not known to have lost anything.
    follows_stall: bool,
    /// Present until the thread catches up.
    period: Option<Period>,
    is_late: bool,
    /// The share of the last interval in which it worked.
    load: f64,
    /// The time that the thread has worked since `load_since`.
    busy: TimeDelta,
    load_since: Time,
}

/// A time in which the thread has never caught up.
#[derive(Default)]
struct Period {
    /// When the first of its inputs arrived.
    first_arrival: Time,
    last_batch: Time,
    /// The time in all its batches, and in the longest.
    work: TimeDelta,
    longest: TimeDelta,
    is_late: bool,
    overflowed: u64,
    /// The inputs of each [`Demand`].
    inputs: [u64; 4],
    urgent: u64,
    /// How long its first batch had waited, and the least that any had.
    first_wait: TimeDelta,
    least_wait: TimeDelta,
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
        Self {
            share: 1.0,
            urgent_part: *URGENT_PARTS.start(),
            settled: 1.0,
            settling: (1.0, Time::default()),
            announced: 1.0,
            may_fall_at: Time::default(),
            dropped_at: None,
            has_news_of_drops: false,
            last_wait: TimeDelta::ZERO,
            follows_stall: false,
            period: None,
            is_late: false,
            load: 0.0,
            busy: TimeDelta::ZERO,
            load_since: Time::default(),
        }
    }
}

impl Overload {
    pub fn refuses_any(&self) -> bool {
        self.share < 1.0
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
        self.refuses_any() || self.period.is_some()
    }

    /// Whether recoding should stop.
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// Whether it has dropped packets of the connections that it carries, in a stall or an overload that is over.
    pub fn has_just_dropped(&self, now: Time) -> bool {
        self.dropped_at.is_some_and(|at| now - at < STOPS_WITHIN)
    }

    /// Call it for each batch.
    pub fn note_batch(&mut self, now: Time, backlog: Backlog) {
        let Backlog { longest_wait, waited, has_more, overflowed } = backlog;
        // Repairs for what a stall has dropped could fill a thread that has room for everything else.
        let stall = longest_wait - std::mem::replace(&mut self.last_wait, longest_wait);
        // A socket tells of its drops only with the first datagram that came after them.
        self.follows_stall |= stall > LONGEST_BATCH;
        if stall > LOSSY_STALL || (self.follows_stall && overflowed > 0) {
            (self.dropped_at, self.has_news_of_drops) = (Some(now), true);
            self.follows_stall = false;
        }
        let is_slow = longest_wait > STANDING_WAIT;
        self.follows_stall &= has_more || is_slow;
        let has_lasted =
            self.period.as_ref().is_some_and(|it| it.work - it.longest > STANDING_WAIT);
        self.is_late =
            (has_more && (waited > MAX_WAIT || overflowed > 0)) || (is_slow && has_lasted);
        if !(has_more || is_slow) || now < self.may_fall_at {
            self.period = None;
            return;
        }
        let new = || Period {
            first_arrival: now - waited,
            last_batch: now,
            first_wait: longest_wait,
            least_wait: longest_wait,
            ..Period::default()
        };
        let Some(period) = &mut self.period else {
            // Until it is late it still recodes, and that work says nothing about what it can forward.
            self.period = (self.is_late || is_slow).then(new);
            return;
        };
        let batch = (now - std::mem::replace(&mut period.last_batch, now)).min(LONGEST_BATCH);
        (period.work, period.longest) = (period.work + batch, period.longest.max(batch));
        (period.is_late, period.overflowed) =
            (period.is_late | self.is_late, period.overflowed + overflowed);
        period.least_wait = period.least_wait.min(longest_wait);
        if period.work - period.longest < PERIOD {
            return;
        }
        let period = std::mem::replace(period, new());
        if let Some(step) = period.step(now - waited) {
            if self.announced == 1.0 {
                self.urgent_part = period.urgent_part();
            }
            // Urgent streams are refused only if it was not enough to refuse all the others.
            let least = if self.share > self.urgent_part { self.urgent_part } else { LEAST_SHARE };
            self.share = (self.share * step).max(least);
            self.may_fall_at = now + STOPS_WITHIN;
            if period.overflowed + period.inputs[Demand::Stale as usize] > 0 {
                (self.dropped_at, self.has_news_of_drops) = (Some(now), true);
            }
            (self.settled, self.settling) = (self.share, (self.share, now));
            (self.busy, self.load_since) = (TimeDelta::ZERO, now);
            tracing::debug!(share = self.share, "overloaded");
        }
    }

    pub fn count(&mut self, demand: Demand) {
        self.period.iter_mut().for_each(|period| period.inputs[demand as usize] += 1);
    }

    /// Counts an input that is also urgent.
    pub fn count_urgent(&mut self) {
        self.period.iter_mut().for_each(|period| period.urgent += 1);
    }

    /// If connections must be told of a change since the last call, a test for their ranks.
    pub fn take_change(&mut self) -> Option<impl Fn(Rank) -> bool + use<>> {
        let (old, new) = (std::mem::replace(&mut self.announced, self.share), self.share);
        let (part, tells_all) = (self.urgent_part, std::mem::take(&mut self.has_news_of_drops));
        let differs = move |rank: Rank| rank.service(old, part) != rank.service(new, part);
        (old != new || tells_all).then_some(move |rank| tells_all || differs(rank))
    }

    /// Counts the time of a turn, and lets the share grow if there is room.
    pub fn note_turn(&mut self, now: Time, busy: TimeDelta) {
        self.busy = self.busy + busy;
        let interval = now - self.load_since;
        if interval < LOAD_INTERVAL {
            return;
        }
        if now >= self.settling.1 {
            self.settled = self.settling.0;
        }
        let load = self.busy.as_secs_f64() / interval.as_secs_f64();
        let growth = 1.0 + (TARGET_LOAD / load - 1.0) / RESUMED_COST;
        let growth =
            if load * LEAST_GROWTH < TARGET_LOAD { growth.max(LEAST_GROWTH) } else { growth };
        self.share = (self.settled * growth).clamp(self.share, 1.0);
        if now >= self.settling.1 {
            self.settling = (self.share, now + RESUMES_WITHIN);
        }
        (self.load, self.busy, self.load_since) = (load, TimeDelta::ZERO, now);
    }
}

impl Period {
    fn urgent_part(&self) -> f64 {
        let part = self.urgent as f64 / self.inputs[Demand::Honest as usize].max(1) as f64;
        part.clamp(*URGENT_PARTS.start(), *URGENT_PARTS.end())
    }

    /// What to leave of the share, if a step is needed and would help.
    fn step(&self, last_arrival: Time) -> Option<f64> {
        let [honest, stale, refused, excess] = self.inputs;
        // In a flood, refusing honest connections would only finish the attacker's work.
        let is_flooded = excess + refused / REFUSAL_DISCOUNT >= honest + stale;
        let handled = (honest + refused + excess) as f64;
        let arrived = handled + (stale + self.overflowed) as f64;
        let service_rate = handled / (self.work - self.longest).as_secs_f64();
        let step = TARGET_LOAD * service_rate * (last_arrival - self.first_arrival).as_secs_f64()
            / arrived;
        // Senders slow down for a queue, so it may neither grow nor shrink. After a stall it shrinks.
        let has_queue =
            self.least_wait > STANDING_WAIT && self.first_wait - self.least_wait < PERIOD / 8;
        let step = if has_queue { step.min(STANDING_STEP) } else { step };
        ((self.is_late || has_queue) && !is_flooded && step <= *STEPS.end())
            .then(|| step.max(*STEPS.start()))
    }
}

//! Measures whether a thread keeps up with its input, and drops stale data while it does not.
//!
//! [`overload`](super::overload) acts on the measurement at the end of each interval.

use super::route::Input;
use super::{ConnectionHandle, Endpoint, Slot};
use crate::connection::MessageCounts;
use crate::{Priority, Time, TimeDelta};

/// The load is measured over intervals of at least this long.
pub(super) const INTERVAL: TimeDelta = TimeDelta::from_millis(50);
/// A turn is behind if some of its input has waited for longer than this.
const MAX_WAIT: TimeDelta = TimeDelta::from_millis(15);
/// From this wait on it is *slow*. A thread that keeps up can be that, so it costs only low priority.
const SLOW_WAIT: TimeDelta = TimeDelta::from_millis(10);
/// An interval is behind, or slow, if such turns fill this share of it.
const BEHIND_SHARE: f64 = 0.7;
/// A connection is *starved* once it has been deferred for more intervals than this, without a break.
const STARVED_AFTER: u32 = 4;
/// With more than this many refused packets for each step of work, the thread is being flooded.
const FLOOD_SHARE: f64 = 0.25;
/// After so many intervals behind, data that has waited this long is dropped unread. Otherwise the
/// queue would grow until everything was late, including the reports of losses.
const SHED_FROM: u32 = 2;
const SHED_AFTER: TimeDelta = TimeDelta::from_millis(20);

/// A thread's load, as of the end of the last interval.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// The share of the time that it is busy, over the last few intervals.
    pub busy: f64,
    /// How many intervals in a row it has been behind. A stall of any length is only one.
    pub behind_for: u32,
    /// The same for being slow.
    pub slow_for: u32,
    /// The share of its packets that it had no time to read.
    pub unread: f64,
    pub is_flooded: bool,
}

/// What has happened in the present interval.
#[derive(Default)]
pub(super) struct Meter {
    began: Time,
    /// The time in all turns, in those that were behind, and in those that were slow.
    busy: TimeDelta,
    behind: TimeDelta,
    slow: TimeDelta,
    /// The part of `busy` that went to starved connections. They only use up what is left.
    spare: TimeDelta,
    turn_is_behind: bool,
    turn_is_slow: bool,
    /// The packets that connections have taken in and the times that they were served.
    steps: u64,
    /// The packets that a full socket dropped, and those that the endpoint shed.
    overflowed: u64,
    shed: u64,
    /// The endpoint's count of dropped packets when the interval began.
    dropped_before: u64,
}

/// One connection's load. It is kept up to date only while the thread is short of time.
#[derive(Default)]
pub(super) struct ConnectionLoad {
    /// For each priority, its messages a second, and its count of them at `counted_at`.
    pub rates: [f64; Priority::ALL.len()],
    messages: [MessageCounts; Priority::ALL.len()],
    counted_at: Time,
    /// For each priority, its rate when it was last not paused.
    running_rates: [f64; Priority::ALL.len()],
    /// For how many intervals it has been deferred without a break.
    deferred_for: u32,
}

impl Endpoint {
    /// Says how many datagrams a path's socket has dropped for want of room. With a small buffer, that is
    /// the only sign of an overload.
    pub fn note_overflow(&mut self, datagrams: u64) {
        self.meter.turn_is_behind |= datagrams > 0;
        self.meter.overflowed += datagrams;
    }

    /// Whether to drop a record unread, which is then counted. Only sources and repairs are dropped, since
    /// control packets reveal the losses and carry the pauses.
    pub(super) fn sheds(&mut self, handle: ConnectionHandle, input: Input) -> bool {
        let Input::Record((.., envelope), head) = input else { return false };
        if self.clock - envelope.arrived <= SHED_AFTER || !head.kind.has_symbols() {
            return false;
        }
        let Slot { connection, load, .. } = &self.slots[handle.0];
        let sheds = self.load.behind_for >= SHED_FROM
            || (load.is_starved() && connection.has_paused(Priority::Low));
        self.drops.overflowed += u64::from(sheds);
        self.meter.shed += u64::from(sheds);
        sheds
    }

    /// Call it after each slice of a deferred connection.
    pub(super) fn note_slice(&mut self, handle: ConnectionHandle, time: TimeDelta) {
        let load = &mut self.slots[handle.0].load;
        if !self.fair_queue.is_deferred(handle) {
            load.deferred_for = 0;
        } else if load.is_starved() {
            self.meter.spare = self.meter.spare + time;
        }
    }

    /// Adds the turn that has just ended to the load. Returns the length of the interval, if that has ended too.
    pub(super) fn measure_turn(&mut self) -> Option<TimeDelta> {
        let (meter, turn) = (&mut self.meter, self.clock - self.turn_began);
        meter.busy = meter.busy + turn;
        if std::mem::take(&mut meter.turn_is_slow) {
            meter.slow = meter.slow + turn;
        }
        if std::mem::take(&mut meter.turn_is_behind) {
            meter.behind = meter.behind + turn;
        }
        let interval = Some(self.clock - meter.began).filter(|&it| it >= INTERVAL)?;
        let dropped = self.drops.overflowed + self.drops.refused().map(|it| it.1).sum::<u64>();
        let next = Meter { began: self.clock, dropped_before: dropped, ..Meter::default() };
        let Meter { busy, behind, slow, spare, steps, overflowed, shed, dropped_before, .. } =
            std::mem::replace(meter, next);
        let is_behind = behind >= interval.scaled(BEHIND_SHARE);
        let is_slow = slow >= interval.scaled(BEHIND_SHARE);
        self.load = Load {
            slow_for: if is_slow { self.load.slow_for.saturating_add(1) } else { 0 },
            busy: (self.load.busy + (busy - spare).as_secs_f64() / interval.as_secs_f64()) / 2.0,
            behind_for: if is_behind { self.load.behind_for.saturating_add(1) } else { 0 },
            unread: (overflowed + shed) as f64 / (overflowed + shed + steps).max(1) as f64,
            is_flooded: (dropped - dropped_before - shed) as f64 > FLOOD_SHARE * steps as f64,
        };
        Some(interval)
    }

    /// Call it at the end of an interval.
    pub(super) fn measure_connections(&mut self) {
        for (slot, Slot { connection, load, .. }) in &mut self.slots {
            let (messages, since) =
                (connection.messages_by_priority(), self.clock - load.counted_at);
            // Frames make one interval's count uneven, so it is averaged with the earlier ones.
            let weight = (since.as_secs_f64() / (2.0 * INTERVAL.as_secs_f64())).min(1.0);
            let rate_of = |new: u64, old: u64| new.saturating_sub(old) as f64 / since.as_secs_f64();
            for (index, priority) in Priority::ALL.into_iter().enumerate() {
                let (new, old) = (messages[index], load.messages[index]);
                // A peer can claim any number of losses at no cost. So they count only as far as its
                // sources show them, or, while it is asked to send none, as far as they did before.
                let is_paused = connection.has_paused(priority);
                let most_lost = if is_paused {
                    load.running_rates[index]
                } else {
                    rate_of(new.sources, old.sources)
                };
                let latest =
                    rate_of(new.handled, old.handled) + rate_of(new.lost, old.lost).min(most_lost);
                load.rates[index] += weight * (latest - load.rates[index]);
                if !is_paused {
                    load.running_rates[index] = load.rates[index];
                }
            }
            (load.messages, load.counted_at) = (messages, self.clock);
            let is_deferred = self.fair_queue.is_deferred(ConnectionHandle(slot));
            load.deferred_for = if is_deferred { load.deferred_for.saturating_add(1) } else { 0 };
        }
    }
}

impl Meter {
    /// Counts a packet that a connection has taken in, or one time that it was served.
    pub fn count_step(&mut self) {
        self.steps += 1;
    }

    /// Notes that a datagram or a message had waited for so long when the thread got to it.
    pub fn note_wait(&mut self, waited: TimeDelta) {
        self.turn_is_behind |= waited > MAX_WAIT;
        self.turn_is_slow |= waited > SLOW_WAIT;
    }
}

impl ConnectionLoad {
    /// Whether it cannot keep up in the slices that the fair queue gives it.
    pub fn is_starved(&self) -> bool {
        self.deferred_for > STARVED_AFTER
    }
}

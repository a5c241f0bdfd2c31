//! What a thread that is short of time leaves unread, so that the rest does not wait behind it.
//!
//! It judges a source or a repair by its head alone, and sheds three kinds:
//!
//! 1. Those that can add nothing: their symbols are known, or their stream is paused.
//! 2. Those whose messages are past their deadline, as after a stall.
//! 3. Those that have waited for longer than their stream's place in front of the [line](hawser_plane::line) allows.
//!
//! Control packets are read, since they reveal the losses and carry the pauses. Only a thread that has just put
//! connections [aside](super::aside) passes over old ones, since its queue is mostly those, and newer ones say the same. A packet that is shed, or that a
//! socket drops because the thread was away, was not lost on its path. So the reports count it as arrived, and its
//! sender adds no repairs for it.

use hawser_plane::line::FRONT;
use hawser_relay::STALE_REQUEST;
use hawser_wire::format::Kind;
use hawser_wire::format::trunk::Record;
use hawser_wire::{DropReason, MAX_PATHS, TICK, Time, TimeDelta};

use super::route::Input;
use super::{ConnectionHandle, Driver, Endpoint};

/// A thread that reads no socket for this long has been away.
const ABSENT_AFTER: TimeDelta = TimeDelta::from_millis(10);
/// For this long after a stall, old requests are dropped. A thread that is still behind then must answer them, since
/// only an answer slows their callers down.
const RECOVERY: TimeDelta = TimeDelta::from_secs(1);

/// The last time that the thread read no socket for a while, and what the sockets have dropped by its fault. An
/// overflow in a flood is not its fault: that path does lose packets, and the sender must know.
#[derive(Default)]
pub(super) struct Absence {
    /// When the thread last began to take in a batch, and when it last did that after an absence.
    read_at: Time,
    back_at: Time,
    /// Until when its queue may be what a long absence has left.
    recovers_until: Time,
    /// The control packets that arrived before this are a backlog that it has no time for.
    skips_until: Time,
    /// The next batch shows an overflow.
    has_overflowed: bool,
    /// When the present batch began, if it shows one that is the thread's fault.
    batch_overflowed_at: Option<Time>,
    /// The last such time for each path's socket. One socket's overflow must not hide another path's losses.
    overflowed_at: [Option<Time>; MAX_PATHS],
}

impl Endpoint {
    /// Says how many datagrams a path's socket has dropped for want of room. Call it before the batch that shows
    /// that. With a small buffer, it is the only sign of an overload.
    pub fn note_overflow(&mut self, datagrams: u64) {
        self.line.inputs.overflowed += datagrams;
        self.absence.has_overflowed |= datagrams > 0;
    }

    #[cfg(test)]
    pub(crate) fn set_behind(&mut self, is_behind: bool) {
        self.line.load.is_behind = is_behind;
    }

    /// Whether the thread may shed the records of a connection that is not deferred.
    pub(super) fn is_short(&self) -> bool {
        self.reads.is_pressed() || self.line.load.is_behind
    }

    /// Whether to drop a record unread. If so, [`count_unread`](Self::count_unread) must follow.
    pub(super) fn sheds(&mut self, handle: ConnectionHandle, input: Input, body: &[u8]) -> bool {
        let Input::Record((path, _, envelope), head) = input else { return false };
        let is_deferred = self.fair_queue.is_deferred(handle);
        let is_data = head.kind.has_symbols() || (is_deferred && head.kind == Kind::Skipped);
        if !(is_deferred || self.is_short()) || !is_data {
            return false;
        }
        let (record, waited) = (Record { head, body }, self.clock - envelope.arrived);
        let Some(worth) = self.connection(handle).worth(self.clock, path, record) else {
            return false;
        };
        let longest_wait = worth.place.map(|it| self.line.longest_wait(it));
        let is_late = waited > worth.may_wait || longest_wait.is_some_and(|it| waited > it);
        // A small socket overflows before any wait is long, and does so again while its gaps are decoded.
        let is_in_the_way =
            self.line.load.overflows && head.kind != Kind::Source && worth.place > Some(FRONT);
        if worth.is_needed && !is_late && !is_in_the_way {
            return false;
        }
        self.line.inputs.honest += 1;
        self.drops.overflowed += u64::from(worth.is_needed);
        self.line.inputs.late += u64::from(worth.is_needed && waited > worth.may_wait);
        // One burst can overflow the socket of a thread that has room, so that alone is no reason for the alarm.
        if worth.is_needed && is_late {
            self.note_loss(handle);
        }
        true
    }

    /// Tells a connection of a record that has been shed. It must have had all the earlier ones.
    pub(super) fn count_unread(
        &mut self,
        driver: &mut impl Driver,
        handle: ConnectionHandle,
        input: Input,
        body: &[u8],
    ) {
        if let Input::Record((path, arrival, envelope), head) = input
            && !arrival.is_duplicate
        {
            let overflowed_at = self.absence.overflow_before(path, envelope.arrived);
            let connection = &mut self.slots[handle.0].connection;
            connection.count_unread(
                (path, envelope),
                overflowed_at,
                Record { head, body },
                &mut self.texts,
            );
        }
        driver.count_shed();
        self.read_clock(driver);
    }

    /// Drops a request that a stall has held up, and returns whether it has. Its caller has repeated it since. To answer
    /// each would make the next ones wait as long, so that many idle peers would keep the thread behind.
    /// The same goes for the control packets of a [skipped backlog](Absence::skip_backlog).
    pub(super) fn drops_stale(&mut self, driver: &mut impl Driver, input: Input) -> bool {
        let arrived = input.envelope().arrived;
        let is_skipped = arrived < self.absence.skips_until
            && matches!(input, Input::Record(_, head) if head.kind == Kind::Control)
            && self.clock - arrived > self.line.usable_slack();
        if is_skipped {
            self.absence.overflowed_at[input.path()] = Some(self.clock);
        }
        let is_stale = is_skipped
            || (self.clock < self.absence.recovers_until
                && self.clock - arrived > STALE_REQUEST
                && input.is_repeated_request());
        if is_stale {
            self.drops.count(Err(DropReason::Stale));
            driver.count_shed();
            self.read_clock(driver);
        }
        is_stale
    }
}

impl Absence {
    /// Call it before each batch. The thread `is_busy` if its connections' own packets take all of its time.
    pub fn begin_batch(&mut self, now: Time, is_busy: bool) {
        let away = now - std::mem::replace(&mut self.read_at, now);
        if away > STALE_REQUEST {
            self.recovers_until = now + RECOVERY;
        }
        if away > ABSENT_AFTER {
            self.back_at = now;
        }
        let is_at_fault = is_busy || now - self.back_at < TICK;
        self.batch_overflowed_at =
            (std::mem::take(&mut self.has_overflowed) && is_at_fault).then_some(now);
    }

    /// Gives up the control packets that arrive `until` then, if they have to wait. It counts as an overflow.
    pub fn skip_backlog(&mut self, until: Time) {
        self.skips_until = until;
    }

    /// Call it for each authentic datagram of the batch.
    pub fn note_datagram(&mut self, path: usize) {
        if self.batch_overflowed_at.is_some() {
            self.overflowed_at[path] = self.batch_overflowed_at;
        }
    }

    /// When a path's last overflow was noticed, if that may have taken packets just before one that `arrived` then.
    pub fn overflow_before(&self, path: usize, arrived: Time) -> Option<Time> {
        self.overflowed_at[path].filter(|&at| arrived - at < TICK * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overflow_is_the_threads_own_only_after_an_absence_or_while_it_is_busy() {
        let at = |millis| Time::default() + TimeDelta::from_millis(millis);
        let is_own = |last_read, is_busy| {
            let mut absence = Absence::default();
            (0..=last_read).for_each(|millis| absence.begin_batch(at(millis), false));
            absence.has_overflowed = true;
            absence.begin_batch(at(100), is_busy);
            absence.note_datagram(0);
            assert_eq!(absence.overflow_before(0, at(200)), None);
            absence.overflow_before(0, at(101)).is_some()
        };
        assert_eq!([is_own(50, false), is_own(99, true), is_own(99, false)], [true, true, false]);
    }
}

//! What a thread that is short of time leaves unread, so that the rest does not wait behind it.
//!
//! It judges a source or a repair by its header alone, and sheds three kinds:
//!
//! 1. Those that can add nothing: their symbols are known, or their stream is paused.
//! 2. Those whose messages are past their deadline, as after a stall.
//! 3. While it cannot keep up, those that stand in the way of a higher priority.
//!
//! Control packets are always read, since they reveal the losses and carry the pauses. A packet that is shed, or that a
//! socket drops because the thread was away, was not lost on its path. So the reports count it as arrived, and its
//! sender adds no repairs for it.

use hawser_wire::format::Kind;
use hawser_wire::format::trunk::Record;
use hawser_wire::{Priority, TICK, Time, TimeDelta};

use super::load::SLOW_WAIT;
use super::route::Input;
use super::{ConnectionHandle, Endpoint, Slot};

/// Marks that wait for longer come too late to report the losses in time.
pub(super) const LONGEST_WAIT: TimeDelta = TimeDelta::from_millis(50);

/// After this wait a packet is in the way. So the sockets hold no longer a queue than the lower priorities allow.
/// Repairs go first: with sources missing, each would be decoded in vain.
fn longest_wait(priority: Priority, kind: Kind) -> TimeDelta {
    TimeDelta::from_millis(match (priority, kind) {
        (Priority::High, _) => return LONGEST_WAIT,
        (Priority::Normal, Kind::Source) => 25,
        (Priority::Normal, _) | (Priority::Low, Kind::Source) => 15,
        (Priority::Low, _) => 10,
    })
}

/// The last time that the thread read no socket for a while, and what the sockets have dropped by its fault. An
/// overflow in a flood is not its fault: that path does lose packets, and the sender must know.
#[derive(Default)]
pub(super) struct Absence {
    /// When the thread last began to take in a batch, and when it last did that after an absence.
    read_at: Time,
    back_at: Time,
    /// The next batch shows an overflow.
    has_overflowed: bool,
    overflowed_at: Option<Time>,
}

impl Endpoint {
    /// Says how many datagrams a path's socket has dropped for want of room. Call it before the batch that shows
    /// that. With a small buffer, it is the only sign of an overload.
    pub fn note_overflow(&mut self, datagrams: u64) {
        self.meter.count_overflow(datagrams);
        self.absence.has_overflowed |= datagrams > 0;
    }

    /// Whether the thread may shed the records of a connection that is not deferred.
    pub(super) fn is_short(&self) -> bool {
        self.load.is_losing || self.reads.is_pressed() || self.load.behind_for > 0
    }

    /// Whether to drop a record unread. If so, [`count_unread`](Self::count_unread) must follow.
    pub(super) fn sheds(&mut self, handle: ConnectionHandle, input: Input, body: &[u8]) -> bool {
        let Input::Record((path, _, envelope), head) = input else { return false };
        let is_deferred = self.fair_queue.is_deferred(handle);
        if !(is_deferred || self.is_short()) || !head.kind.has_symbols() {
            return false;
        }
        let is_kept = self.keeps(handle);
        let Slot { connection, load, .. } = &mut self.slots[handle.0];
        // A deferred connection may catch up slowly, and its marks wait behind its data.
        let is_slowed = self.overload.is_full()
            || load.is_starved()
            || self.clock - envelope.arrived.max(self.absence.back_at) > LONGEST_WAIT;
        let is_losing = self.load.is_losing || (is_deferred && is_slowed);
        let (record, waited) = (Record { head, body }, self.clock - envelope.arrived);
        let Some(worth) = connection.worth(self.clock, path, record) else { return false };
        // A sparse stream's sources are too few to be the cause of a queue, and its deadline may be long.
        let may_stay = worth.is_sparse && head.kind == Kind::Source;
        let rank = if is_kept && worth.priority == Priority::Normal {
            Priority::High
        } else {
            worth.priority
        };
        let is_in_the_way = is_losing && !may_stay && waited > longest_wait(rank, head.kind);
        // A small socket overflows before any wait is long, and does so again while its gaps are decoded.
        let adds_to_overflow =
            self.load.overflows && head.kind != Kind::Source && worth.priority != Priority::High;
        if worth.is_needed && waited <= worth.may_wait && !is_in_the_way && !adds_to_overflow {
            return false;
        }
        self.drops.overflowed += u64::from(worth.is_needed);
        // One costly connection's own queue says nothing about the thread.
        self.meter.count_shed(worth.is_needed, is_in_the_way && !is_deferred);
        true
    }

    /// Tells a connection of a record that has been shed. It must have had all the earlier ones.
    pub(super) fn count_unread(&mut self, handle: ConnectionHandle, input: Input, body: &[u8]) {
        if let Input::Record((path, arrival, envelope), head) = input
            && !arrival.is_duplicate
        {
            let overflowed_at = self.absence.overflow_before(envelope.arrived);
            let connection = &mut self.slots[handle.0].connection;
            connection.count_unread((path, envelope), overflowed_at, Record { head, body });
        }
    }
}

impl Absence {
    /// Call it before each batch. The thread `is_busy` if its connections' own packets take all of its time.
    pub fn begin_batch(&mut self, now: Time, is_busy: bool) {
        if now - std::mem::replace(&mut self.read_at, now) > SLOW_WAIT {
            self.back_at = now;
        }
        let is_at_fault = is_busy || now - self.back_at < TICK;
        if std::mem::take(&mut self.has_overflowed) && is_at_fault {
            self.overflowed_at = Some(now);
        }
    }

    /// When its last overflow was noticed, if that may have taken packets just before one that `arrived` then.
    pub fn overflow_before(&self, arrived: Time) -> Option<Time> {
        self.overflowed_at.filter(|&at| arrived - at < TICK * 2)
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
            assert_eq!(absence.overflow_before(at(200)), None);
            absence.overflow_before(at(101)).is_some()
        };
        assert_eq!([is_own(50, false), is_own(99, true), is_own(99, false)], [true, true, false]);
    }
}

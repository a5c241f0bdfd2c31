//! What the consoles of one endpoint share: how many cranes they control, whether they stall, and whether they are to give them up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use hawser_wire::format::handshake::Intent;
use hawser_wire::{Time, TimeDelta};

/// A drain hands over one crane in this time, so that the handshakes hold up neither each other nor the running streams.
const DRAIN_EVERY: TimeDelta = TimeDelta::from_millis(10);
/// A tick that is this late shows a stall. On average it has waited for half of that, so the stall is longer than the usual deadline.
const STALL_FROM: TimeDelta = TimeDelta::from_millis(40);
/// A stall counts for this long. A standby ticks four times a second, so it does not meet every one.
const STALLING_FOR: TimeDelta = TimeDelta::from_secs(3);

/// Its clones are the same desk, on any thread.
#[derive(Clone, Debug, Default)]
pub struct Desk(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    seats: AtomicU32,
    /// Each [`Reservation`] holds a clone.
    reserved: Arc<()>,
    is_draining: AtomicBool,
    /// In nanoseconds: the last turn to leave that a crane was given.
    last_turn: AtomicU64,
    /// In nanoseconds too.
    stalling_until: AtomicU64,
}

/// One crane that the endpoint controls, or is about to. It counts until it is dropped.
#[derive(Debug)]
pub struct Seat(Desk);

/// Room for a crane that has not answered yet, and may have been this endpoint's before a restart.
#[derive(Debug)]
pub struct Reservation {
    _counted: Arc<()>,
}

impl Desk {
    /// While it drains, it takes no crane over, and offers each that it has to the standbys.
    pub fn set_draining(&self, is_draining: bool) {
        self.0.is_draining.store(is_draining, Relaxed);
    }

    /// Whether it [drains](Self::set_draining).
    pub fn is_draining(&self) -> bool {
        self.0.is_draining.load(Relaxed)
    }

    pub(crate) fn note_tick(&self, now: Time, late_by: TimeDelta) {
        if late_by > STALL_FROM {
            self.0.stalling_until.fetch_max((now + STALLING_FOR).as_nanos(), Relaxed);
        }
    }

    /// What a standby with no [seat](Self::seat_within) says of this endpoint just now.
    pub(crate) fn standby_intent(&self, now: Time, capacity: Option<u32>) -> Intent {
        if self.is_draining() || capacity.is_some_and(|it| self.0.seats.load(Relaxed) >= it) {
            Intent::Full
        } else if now.as_nanos() < self.0.stalling_until.load(Relaxed) {
            Intent::Stalling
        } else {
            Intent::StandBy
        }
    }

    pub(crate) fn seat(&self) -> Seat {
        self.0.seats.fetch_add(1, Relaxed);
        Seat(self.clone())
    }

    pub(crate) fn reserve(&self) -> Reservation {
        Reservation { _counted: self.0.reserved.clone() }
    }

    /// A seat, if there is room beside all reservations but the crane's `own`.
    pub(crate) fn seat_within(
        &self,
        capacity: Option<u32>,
        own: Option<&Reservation>,
    ) -> Option<Seat> {
        let reserved = Arc::strong_count(&self.0.reserved) as u32 - 1 - u32::from(own.is_some());
        let add = |seats| {
            (!self.is_draining() && capacity.is_none_or(|it| seats + reserved < it))
                .then_some(seats + 1)
        };
        self.0.seats.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Seat(self.clone()))
    }

    /// When one more crane may leave.
    pub(crate) fn next_turn(&self, now: Time) -> Time {
        let after = |last| (Time::from_nanos(last) + DRAIN_EVERY).max(now);
        let last = self.0.last_turn.fetch_update(Relaxed, Relaxed, |it| Some(after(it).as_nanos()));
        after(last.unwrap_or_default())
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.0.seats.fetch_sub(1, Relaxed);
    }
}

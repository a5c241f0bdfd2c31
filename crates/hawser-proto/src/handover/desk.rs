//! What the consoles of one endpoint share: how many cranes they control, and whether they are to give them up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use hawser_wire::{Time, TimeDelta};

/// A drain hands over one crane in this time, so that the handshakes hold up neither each other nor the running streams.
const DRAIN_EVERY: TimeDelta = TimeDelta::from_millis(10);

/// Its clones are the same desk, on any thread.
#[derive(Clone, Debug, Default)]
pub struct Desk(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    seats: AtomicU32,
    is_draining: AtomicBool,
    /// In nanoseconds: the last turn to leave that a crane was given.
    last_turn: AtomicU64,
}

/// One crane that the endpoint controls, or is about to. It counts until it is dropped.
#[derive(Debug)]
pub struct Seat(Desk);

impl Desk {
    /// While it drains, it takes no crane over, and offers each that it has to the standbys.
    pub fn set_draining(&self, is_draining: bool) {
        self.0.is_draining.store(is_draining, Relaxed);
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.0.is_draining.load(Relaxed)
    }

    /// Whether a takeover would get a [seat](Self::seat_within) just now.
    pub(crate) fn has_room(&self, capacity: Option<u32>) -> bool {
        !self.is_draining() && capacity.is_none_or(|it| self.0.seats.load(Relaxed) < it)
    }

    pub(crate) fn seat(&self) -> Seat {
        self.0.seats.fetch_add(1, Relaxed);
        Seat(self.clone())
    }

    pub(crate) fn seat_within(&self, capacity: Option<u32>) -> Option<Seat> {
        let add = |seats| {
            (!self.is_draining() && capacity.is_none_or(|it| seats < it)).then_some(seats + 1)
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

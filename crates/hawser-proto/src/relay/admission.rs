//! Admission control: how many streams a relay forwards, against its configured limits.

use crate::{Rate, RelayConfig, Time, TimeDelta};

/// A stream that has sent nothing for this long uses the relay only as a standby.
pub const IDLE_AFTER: TimeDelta = TimeDelta::from_millis(500);

/// The totals of the active streams.
pub struct Admission {
    pub draining: bool,
    max_streams: usize,
    max_rate: Option<Rate>,
    streams: usize,
    /// The sum of the reserved rates, in bits per second.
    rate: u128,
}

/// The capacity that one active stream holds.
pub struct Reservation {
    rate: Rate,
    last_used: Time,
}

impl Admission {
    pub fn new(config: &RelayConfig) -> Self {
        let RelayConfig { max_streams, max_rate, .. } = *config;
        Self { draining: false, max_streams, max_rate, streams: 0, rate: 0 }
    }

    /// Changes the limits. Streams that are active stay so.
    pub fn set_limits(&mut self, config: &RelayConfig) {
        (self.max_streams, self.max_rate) = (config.max_streams, config.max_rate);
    }

    pub fn active_streams(&self) -> usize {
        self.streams
    }

    /// Whether another stream of this rate may become active.
    pub fn has_room(&self, rate: Rate) -> bool {
        !self.draining
            && self.streams < self.max_streams
            && self.max_rate.is_none_or(|max| self.rate + u128::from(rate.0) <= max.0.into())
    }

    /// Renews a stream's reservation, or makes one if there is room. Returns whether it has one.
    pub fn reserve(&mut self, now: Time, rate: Rate, slot: &mut Option<Reservation>) -> bool {
        if let Some(reservation) = slot {
            reservation.last_used = now;
        } else if self.has_room(rate) {
            *slot = Some(Reservation { rate, last_used: now });
            self.streams += 1;
            self.rate += u128::from(rate.0);
        }
        slot.is_some()
    }

    pub fn release(&mut self, reservation: Reservation) {
        self.streams -= 1;
        self.rate -= u128::from(reservation.rate.0);
    }
}

impl Reservation {
    pub fn is_idle(&self, now: Time) -> bool {
        now - self.last_used > IDLE_AFTER
    }
}

//! Admission control: how many connections a relay forwards, against its configured limits.

use crate::{Rate, RelayConfig, Time, TimeDelta};

/// A connection that has sent nothing for this long uses the relay only as a standby.
pub const IDLE_AFTER: TimeDelta = TimeDelta::from_millis(500);

/// The totals of the active connections.
pub struct Admission {
    pub draining: bool,
    max_connections: usize,
    max_rate: Option<Rate>,
    connections: usize,
    /// The sum of the reserved rates, in bits per second.
    rate: u128,
}

/// The capacity that one active connection holds.
pub struct Reservation {
    rate: Rate,
    last_used: Time,
}

impl Admission {
    pub fn new(config: &RelayConfig) -> Self {
        let RelayConfig { max_connections, max_rate, .. } = *config;
        Self { draining: false, max_connections, max_rate, connections: 0, rate: 0 }
    }

    /// Changes the limits. Connections that are active stay so.
    pub fn set_limits(&mut self, config: &RelayConfig) {
        (self.max_connections, self.max_rate) = (config.max_connections, config.max_rate);
    }

    pub fn active_connections(&self) -> usize {
        self.connections
    }

    /// Whether another connection of this rate may become active.
    pub fn has_room(&self, rate: Rate) -> bool {
        !self.draining
            && self.connections < self.max_connections
            && self.max_rate.is_none_or(|max| self.rate + u128::from(rate.0) <= max.0.into())
    }

    /// Renews a connection's reservation, or makes one if there is room. Returns whether it has one.
    pub fn reserve(&mut self, now: Time, rate: Rate, slot: &mut Option<Reservation>) -> bool {
        if let Some(reservation) = slot {
            reservation.renew(now);
        } else if self.has_room(rate) {
            *slot = Some(Reservation { rate, last_used: now });
            self.connections += 1;
            self.rate += u128::from(rate.0);
        }
        slot.is_some()
    }

    pub fn release(&mut self, reservation: Reservation) {
        self.connections -= 1;
        self.rate -= u128::from(reservation.rate.0);
    }
}

impl Reservation {
    pub fn renew(&mut self, now: Time) {
        self.last_used = now;
    }

    /// `allowance` is how much longer its initiator may be silent, because it is idle.
    pub fn has_lapsed(&self, now: Time, allowance: TimeDelta) -> bool {
        now - self.last_used > IDLE_AFTER + allowance
    }
}

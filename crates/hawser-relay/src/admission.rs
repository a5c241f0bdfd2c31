//! Admission control: how many connections a relay forwards, against its configured limits.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hawser_trunk::Rush;
use hawser_wire::{ConnectionId, Rate, Time, TimeDelta, TokenClaims};
use rustc_hash::FxHashMap;

use super::overload::Overload;
use crate::{Recode, RelayConfig};

/// A connection that has sent nothing for this long uses the relay only as a standby.
pub const IDLE_AFTER: TimeDelta = TimeDelta::from_millis(500);

pub struct Admission {
    pub draining: bool,
    pub overload: Overload,
    pub rush: Rush,
    /// The relay makes the sparse repairs that it is asked for.
    pub repairs: bool,
    max_connections: usize,
    max_rate: Option<Rate>,
    /// The threads of a relay share this and nothing else. A thread gets whole groups, so an even part of
    /// the limits would refuse connections while the relay has room. No packet of an active connection
    /// takes the lock.
    totals: Arc<Mutex<Totals>>,
}

/// The totals of the active connections.
#[derive(Default)]
struct Totals {
    /// How many paths use each token, or one that is derived from it. They share its rate, so it counts once.
    tokens: FxHashMap<TokenClaims, usize>,
    /// The sum of their rates, in bits per second.
    rate: u128,
}

/// One path's hold on the capacity of its token.
pub struct Reservation {
    token: TokenClaims,
    last_used: Time,
}

impl Admission {
    pub fn new(config: &RelayConfig) -> Self {
        let RelayConfig { max_connections, max_rate, recode, .. } = *config;
        let (repairs, (overload, rush, totals)) = (recode == Recode::Fitted, Default::default());
        Self { draining: false, overload, rush, repairs, max_connections, max_rate, totals }
    }

    pub fn share_totals_with(&mut self, other: &Self) {
        self.totals = other.totals.clone();
    }

    /// Changes the limits. Connections that are active stay so.
    pub fn set_limits(&mut self, config: &RelayConfig) {
        (self.max_connections, self.max_rate) = (config.max_connections, config.max_rate);
        self.repairs = config.recode == Recode::Fitted;
    }

    /// Counts a connection that looks for its peer towards a rush. One that `is_new` here always counts. Peers can stay
    /// away for days, so the others count only while the thread is late.
    pub fn count_caller(&mut self, now: Time, connection: ConnectionId, is_new: bool) {
        if is_new || self.overload.is_late() {
            self.rush.count(now, connection, self.overload.is_late());
        }
    }

    /// Whether a path with this token may become active.
    pub fn has_room(&self, token: TokenClaims) -> bool {
        self.fits(&self.totals(), token.issued())
    }

    fn fits(&self, totals: &Totals, token: TokenClaims) -> bool {
        let has_room = totals.tokens.len() < self.max_connections
            && self
                .max_rate
                .is_none_or(|max| totals.rate + u128::from(token.rate.0) <= max.0.into());
        !self.draining && (has_room || totals.tokens.contains_key(&token))
    }

    /// Makes a reservation if there is room.
    pub fn reserve(&self, now: Time, token: TokenClaims) -> Option<Reservation> {
        let (totals, token) = (&mut *self.totals(), token.issued());
        self.fits(totals, token).then(|| {
            let paths = totals.tokens.entry(token).or_default();
            if *paths == 0 {
                totals.rate += u128::from(token.rate.0);
            }
            *paths += 1;
            Reservation { token, last_used: now }
        })
    }

    pub fn release(&self, Reservation { token, .. }: Reservation) {
        let totals = &mut *self.totals();
        let paths = totals.tokens.get_mut(&token).expect("it has been reserved");
        *paths -= 1;
        if *paths == 0 {
            totals.tokens.remove(&token);
            totals.rate -= u128::from(token.rate.0);
        }
    }

    fn totals(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().unwrap_or_else(PoisonError::into_inner)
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

//! The limits that a token sets on its holder.
//!
//! A token does not name a path, so it is valid for an attachment on each of them. Those share these limits.

use hawser_wire::pacer::Pacer;
use hawser_wire::work_budget::WorkBudget;
use hawser_wire::{Footprint, Rate, Time, TimeDelta, TokenClaims};
use rustc_hash::FxHashMap;
use slab::Slab;

/// The work budget is sized for the token's rate times this. A combination of small symbols costs
/// nearly as much as one of large symbols, and 20,000 small messages a second need this much.
const BUDGET_RATE_FACTOR: u64 = 2;
/// The depth of the work budget.
const BUDGET_DEPTH: TimeDelta = TimeDelta::from_millis(40);

/// The limits of the tokens that have been used lately.
#[derive(Default)]
pub struct Tokens {
    indices: FxHashMap<TokenClaims, TokenIndex>,
    limits: Slab<Limits>,
}

/// It is valid until the next [`sweep`](Tokens::sweep).
#[derive(Clone, Copy)]
pub struct TokenIndex(usize);

pub struct Limits {
    /// For what the holder sends.
    pub inbound: Pacer,
    /// For the recoding of that.
    pub work: WorkBudget,
    /// The paths on which it has sent, as one bit for each.
    paths: u8,
}

impl Limits {
    /// Whether the holder uses the token on several paths.
    pub fn is_shared(&self) -> bool {
        !self.paths.is_power_of_two()
    }
}

impl Tokens {
    /// Notes that a token is used on this path.
    pub fn find_or_add(&mut self, claims: TokenClaims, path: u8) -> TokenIndex {
        // A holder can derive any number of tokens, so all its drives have one rate together.
        let connection =
            claims.drive.map_or(claims.connection, |_| claims.connection.group().connection(0));
        let holder = TokenClaims { connection, ..claims.issued() };
        let index = *self.indices.entry(holder).or_insert_with(|| {
            let rate = Rate(claims.rate.0.saturating_mul(BUDGET_RATE_FACTOR));
            let (inbound, work) = (Pacer::new(claims.rate), WorkBudget::new(rate, BUDGET_DEPTH));
            TokenIndex(self.limits.insert(Limits { inbound, work, paths: 0 }))
        });
        self.limits(index).paths |= 1 << path;
        index
    }

    #[inline]
    pub fn limits(&mut self, index: TokenIndex) -> &mut Limits {
        &mut self.limits[index.0]
    }

    pub fn note_footprint(&self, index: TokenIndex, footprint: &mut Footprint) {
        footprint.add(&self.limits[index.0]);
    }

    /// Forgets those that have no debt left.
    pub fn sweep(&mut self, now: Time) {
        self.limits.retain(|_, it| {
            it.inbound.backlog(now) > TimeDelta::ZERO || it.work.room_at(0.0) > now
        });
        self.indices.retain(|_, index| self.limits.contains(index.0));
    }
}

//! The limits that a token sets on its holder.
//!
//! A token does not name a path, so it is valid for an attachment on each of them. Those share these limits.

use hawser_wire::pacer::Pacer;
use hawser_wire::work_budget::WorkBudget;
use hawser_wire::{Rate, Time, TimeDelta, TokenClaims};
use rustc_hash::FxHashMap;

/// The work budget is sized for the token's rate times this. A combination of small symbols costs
/// nearly as much as one of large symbols, and 20,000 small messages a second need this much.
const BUDGET_RATE_FACTOR: u64 = 2;
/// The depth of the work budget.
const BUDGET_DEPTH: TimeDelta = TimeDelta::from_millis(40);

/// The limits of the tokens that have been used lately.
#[derive(Default)]
pub struct Tokens(FxHashMap<TokenClaims, Limits>);

pub struct Limits {
    /// For what the holder sends.
    pub inbound: Pacer,
    /// For the recoding of that.
    pub work: WorkBudget,
    /// The paths on which it has sent, as one bit for each.
    paths: u8,
}

impl Limits {
    /// Notes a record on this path. Returns whether the holder uses the token on another path too.
    pub fn note_path(&mut self, path: u8) -> bool {
        self.paths |= 1 << path;
        !self.paths.is_power_of_two()
    }
}

impl Tokens {
    pub fn limits(&mut self, claims: TokenClaims) -> &mut Limits {
        self.0.entry(claims).or_insert_with(|| Limits {
            inbound: Pacer::new(claims.rate),
            work: WorkBudget::new(
                Rate(claims.rate.0.saturating_mul(BUDGET_RATE_FACTOR)),
                BUDGET_DEPTH,
            ),
            paths: 0,
        })
    }

    /// Forgets those that have no debt left.
    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, it| {
            it.inbound.backlog(now) > TimeDelta::ZERO || it.work.room_at(0.0) > now
        });
    }
}

//! Tells a wrong token from a datagram that was damaged on its way.
//!
//! Both fail the same MAC. But only a client with a wrong token fails again and again with the same claims.

use std::hash::BuildHasher;

use hawser_wire::{DropReason, Time, TimeDelta, TokenClaims};
use rustc_hash::FxBuildHasher;

/// The failures in a row from which the token is taken to be wrong.
const WRONG_FROM: u8 = 3;
/// Failures are forgotten after this long with no other. An idle client asks at least every 5 s.
const REMEMBER_FOR: TimeDelta = TimeDelta::from_secs(12);
const SLOTS: usize = 8;

/// The recent failures. Claims that find their slot taken are not counted, so that some of many wrong
/// tokens still reach the limit.
#[derive(Default)]
pub struct BadTokens([Failures; SLOTS]);

#[derive(Clone, Copy, Default)]
struct Failures {
    /// The hash of the claims.
    of: u64,
    count: u8,
    until: Time,
}

impl BadTokens {
    /// Notes that an Initial with these claims has failed its MAC, and returns the likely reason.
    pub fn note_failure(&mut self, now: Time, claims: TokenClaims) -> DropReason {
        let (hash, index) = place(claims);
        let slot = &mut self.0[index];
        if now >= slot.until {
            (slot.of, slot.count) = (hash, 0);
        }
        if slot.of != hash {
            return DropReason::Forged;
        }
        (slot.count, slot.until) = (slot.count.saturating_add(1), now + REMEMBER_FOR);
        if slot.count >= WRONG_FROM { DropReason::WrongToken } else { DropReason::Forged }
    }

    /// Notes that a token with these claims has proved itself.
    pub fn note_success(&mut self, claims: TokenClaims) {
        let (hash, index) = place(claims);
        if self.0[index].of == hash {
            self.0[index] = Failures::default();
        }
    }
}

fn place(claims: TokenClaims) -> (u64, usize) {
    let hash = FxBuildHasher.hash_one(claims.bytes());
    (hash, hash as usize % SLOTS)
}

#[cfg(test)]
mod tests {
    use hawser_wire::{ConnectionId, Console, Rate, Role};

    use super::*;

    fn claims(id: u32) -> TokenClaims {
        let (connection, role, console) = (ConnectionId(id), Role::Initiator, Console::FIRST);
        TokenClaims { connection, role, console, rate: Rate(1), expires: 1, drive: None }
    }

    fn at(seconds: u64) -> Time {
        Time::default() + TimeDelta::from_secs(seconds)
    }

    #[test]
    fn damaged_handshakes_of_clients_that_then_succeed_are_no_wrong_token() {
        let mut tokens = BadTokens::default();
        for (second, id) in (0..100).flat_map(|second| (0..40).map(move |id| (second, id))) {
            for _ in 0..2 {
                assert_eq!(tokens.note_failure(at(second), claims(id)), DropReason::Forged);
            }
            tokens.note_success(claims(id));
        }
    }

    #[test]
    fn wrong_tokens_are_named_at_the_third_attempt_however_many_there_are() {
        for clients in [1, 4_000] {
            let mut tokens = BadTokens::default();
            let named = [0, 5, 10].map(|second| {
                let reasons = (0..clients).map(|id| tokens.note_failure(at(second), claims(id)));
                reasons.filter(|&it| it == DropReason::WrongToken).count() > 0
            });
            assert_eq!(named, [false, false, true]);
        }
    }
}

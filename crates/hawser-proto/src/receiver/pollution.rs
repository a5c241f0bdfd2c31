//! Living with relays that may lie.
//!
//! A false recoded datagram can never be delivered, since whatever it solves fails to open. But it
//! spoils the true equations that it was mixed with. So the sender's own are kept in a
//! [reserve](super::reserve), to be used again, and each path's [`PollutionCheck`] shuts out a relay whose
//! lie has been proved.

use hawser_codec::{Decoder, Equation, Origins};

use crate::{Time, TimeDelta};

/// The origins of an equation that no relay had a part in. Otherwise each path has a bit.
pub const SENDERS_OWN: Origins = Origins(0);

/// Each further lie doubles it.
const FIRST_SENTENCE: TimeDelta = TimeDelta::from_secs(4);
const LONGEST_SENTENCE: TimeDelta = TimeDelta::from_secs(64);
/// How long every datagram is audited after a suspicion or a sentence. Then all is forgotten.
const PROBATION: TimeDelta = TimeDelta::from_secs(60);
/// Otherwise one in so many is, which catches a busy liar before it does any harm.
const SPOT_CHECK: u32 = 16;
/// The most datagrams awaiting their audit, which bounds the work that a relay can cause.
const MAX_EXHIBITS: usize = 8;

/// Whether to believe one path's recoded datagrams.
#[derive(Debug, Default)]
pub struct PollutionCheck {
    shut_until: Time,
    sentence: TimeDelta,
    watched_until: Time,
    unchecked: u32,
    /// An equation that matters names a missing symbol, so it can only be checked afterwards.
    exhibits: Vec<Vec<u8>>,
}

impl PollutionCheck {
    pub fn is_shut_out(&self, now: Time) -> bool {
        now < self.shut_until
    }

    /// Keeps an equation for the next audit, if it is one's turn.
    pub fn sample(&mut self, now: Time, equation: &[u8]) {
        self.unchecked = (self.unchecked + 1) % SPOT_CHECK;
        if (now < self.watched_until || self.unchecked == 0) && self.exhibits.len() < MAX_EXHIBITS {
            self.exhibits.push(equation.to_vec());
        }
    }

    /// Checks the exhibits whose symbols are all known by now. Returns whether all were true.
    pub fn audit(&mut self, decoder: &mut Decoder) -> bool {
        let mut all_true = true;
        self.exhibits.retain(|exhibit| {
            let window = decoder.window();
            let Ok(equation) = Equation::parse(exhibit, window.end) else { return false };
            let verdict = decoder.audit(&equation);
            all_true &= verdict != Some(false);
            verdict.is_none() && equation.span().start >= window.start
        });
        all_true
    }

    /// It had a part in a false result, but so had another. An honest relay must not be shut out
    /// for that, or a liar could do it on purpose.
    pub fn suspect(&mut self, now: Time) {
        self.watched_until = self.watched_until.max(now + PROBATION);
    }

    /// It has been proved to lie. Returns whether that shuts it out anew.
    pub fn convict(&mut self, now: Time) -> bool {
        let at_liberty = !self.is_shut_out(now);
        let earlier = if now < self.watched_until { self.sentence } else { TimeDelta::ZERO };
        self.sentence = (earlier * 2).clamp(FIRST_SENTENCE, LONGEST_SENTENCE);
        self.shut_until = now + self.sentence;
        self.watched_until = self.shut_until + PROBATION;
        at_liberty
    }
}

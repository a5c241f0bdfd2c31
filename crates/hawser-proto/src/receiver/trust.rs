//! Whether to believe one path's recoded datagrams.
//!
//! A false one can never be delivered, since whatever it solves fails to open. But it wastes the
//! true equations that it was mixed with, so a relay that lies has to be shut out.

use crate::{Span, Time};

/// A first suspicion is short, because it may fall on an honest relay that shared a row.
const FIRST_SENTENCE: Span = Span::from_millis(250);
/// Each strike doubles the sentence, up to about a minute.
const MAX_STRIKES: u32 = 8;
/// What a proven lie counts for.
const CONVICTION: u32 = 4;
/// After this long at liberty, strikes are forgotten. Until then every datagram is audited.
const PROBATION: Span = Span::from_secs(60);
/// Otherwise one in so many is, which catches a busy liar before it does any harm.
const SPOT_CHECK: u32 = 16;

#[derive(Debug, Default)]
pub struct Trust {
    shut_until: Time,
    strikes: u32,
    unchecked: u32,
}

impl Trust {
    pub fn is_shut_out(&self, now: Time) -> bool {
        now < self.shut_until
    }

    /// Whether to check the next datagram against the symbols that are known.
    pub fn wants_audit(&mut self, now: Time) -> bool {
        if now - self.shut_until > PROBATION {
            self.strikes = 0;
        }
        self.unchecked = (self.unchecked + 1) % SPOT_CHECK;
        self.strikes > 0 || self.unchecked == 0
    }

    /// It had a part in a false result. Returns whether that shuts it out anew.
    pub fn suspect(&mut self, now: Time) -> bool {
        let at_liberty = !self.is_shut_out(now);
        if at_liberty {
            self.shut_until = now + FIRST_SENTENCE * (1 << self.strikes);
            self.strikes = (self.strikes + 1).min(MAX_STRIKES);
        }
        at_liberty
    }

    /// It failed an audit. Returns whether that shuts it out anew.
    pub fn convict(&mut self, now: Time) -> bool {
        let at_liberty = !self.is_shut_out(now);
        self.strikes = self.strikes.max(CONVICTION);
        self.shut_until = now;
        self.suspect(now);
        at_liberty
    }
}

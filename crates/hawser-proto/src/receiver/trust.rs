//! Living with relays that may lie.
//!
//! A false recoded datagram can never be delivered, since whatever it solves fails to open. But it
//! spoils the true equations that it was mixed with. So the sender's own are kept in a [`Reserve`],
//! to be used again, and each path's [`Trust`] shuts out a relay whose lie has been proved.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_codec::{Decoder, Equation, MAX_ROWS, Origins};

use crate::{Span, Time};

/// Each further lie doubles it.
const FIRST_SENTENCE: Span = Span::from_secs(4);
const LONGEST_SENTENCE: Span = Span::from_secs(64);
/// How long every datagram is audited after a suspicion or a sentence. Then all is forgotten.
const PROBATION: Span = Span::from_secs(60);
/// Otherwise one in so many is, which catches a busy liar before it does any harm.
const SPOT_CHECK: u32 = 16;
/// The most datagrams awaiting their audit, which bounds the work that a relay can cause.
const MAX_EXHIBITS: usize = 8;

/// Whether to believe one path's recoded datagrams.
#[derive(Debug, Default)]
pub struct Trust {
    shut_until: Time,
    sentence: Span,
    watched_until: Time,
    unchecked: u32,
    /// An equation that matters names a missing symbol, so it can only be checked afterwards.
    exhibits: Vec<Vec<u8>>,
}

impl Trust {
    pub fn is_shut_out(&self, now: Time) -> bool {
        now < self.shut_until
    }

    /// Keeps an equation for the next audit, if it is one's turn.
    pub fn note(&mut self, now: Time, equation: &[u8]) {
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
        let earlier = if now < self.watched_until { self.sentence } else { Span::ZERO };
        self.sentence = (earlier * 2).clamp(FIRST_SENTENCE, LONGEST_SENTENCE);
        self.shut_until = now + self.sentence;
        self.watched_until = self.shut_until + PROBATION;
        at_liberty
    }
}

/// The sender's repairs that the decoder's rows were made from, as they came. With them, a lie
/// costs nothing that the sender's own datagrams could have saved.
#[derive(Default)]
pub struct Reserve {
    /// Each with the symbols that it spans. Beyond [`MAX_ROWS`], the oldest goes.
    repairs: VecDeque<(Range<u64>, Vec<u8>)>,
    spares: Vec<Vec<u8>>,
}

impl Reserve {
    pub fn keep(&mut self, span: Range<u64>, repair: &[u8]) {
        if self.repairs.len() == MAX_ROWS {
            self.spares.extend(self.repairs.pop_front().map(|(_, bytes)| bytes));
        }
        let mut bytes = self.spares.pop().unwrap_or_default();
        repair.clone_into(&mut bytes);
        self.repairs.push_back((span, bytes));
    }

    /// Lets go of what the decoder has no more use for, which is everything once it has no rows.
    pub fn release(&mut self, decoder: &Decoder) {
        let spent = |span: &Range<u64>| decoder.rows() == 0 || span.start < decoder.window().start;
        while let Some((_, bytes)) = self.repairs.pop_front_if(|(span, _)| spent(span)) {
            self.spares.push(bytes);
        }
    }

    /// The oldest symbol named by a repair that could still save one from `head` on. The decoder
    /// has to remember that far back, or it could not take the repair again.
    pub fn needs_from(&self, head: u64) -> u64 {
        let useful = self.repairs.iter().filter(|(span, _)| span.end > head);
        useful.map(|(span, _)| span.start).min().unwrap_or(head)
    }

    /// Gives the decoder back the rows that it dropped with the false ones.
    pub fn restore(&self, decoder: &mut Decoder) {
        for (span, bytes) in &self.repairs {
            if let Ok(equation) = Equation::parse(bytes, span.start) {
                decoder.add_equation(&equation, Origins(0));
            }
        }
    }
}

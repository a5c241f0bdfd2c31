//! From messages to symbols: numbering, sealing, and the window that repairs are mixed from.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_codec::{Encoder, MAX_SPAN};

use super::lane::Booking;
use crate::crypto::Keyring;
use crate::handshake::Agreement;
use crate::protection::symbol_keys;
use crate::wire::FIRST_NUMBER;
use crate::wire::control::HighWaterMark;
use crate::wire::symbol::{self, Label, Piece};
use crate::{Seq, Time, TimeDelta};

/// The most symbols that are kept. A busier stream's oldest leave early, and are less protected.
const CAPACITY: usize = MAX_SPAN as usize / 2;

/// The symbols that are still within their deadline.
pub struct Window {
    encoder: Encoder,
    keys: Keyring,
    /// When each symbol's messages were sent, never going back.
    births: VecDeque<Time>,
    /// The most bytes of a message that fit in one symbol.
    max_piece: usize,
    next_seq: Seq,
    /// Small messages that have not been sealed yet, as pieces, and what their symbol will say.
    bundle: Vec<u8>,
    bundled: Option<Label>,
}

impl Window {
    pub fn new(agreement: &Agreement) -> Self {
        let max_symbol = agreement.offer.max_symbol();
        Self {
            encoder: Encoder::new(FIRST_NUMBER, max_symbol),
            keys: symbol_keys(agreement),
            births: VecDeque::new(),
            max_piece: max_symbol - symbol::OVERHEAD - Piece::OVERHEAD,
            next_seq: Seq(0),
            bundle: Vec::new(),
            bundled: None,
        }
    }

    pub fn next_seq(&self) -> Seq {
        self.next_seq
    }

    /// Uses up numbers without making symbols. The receiver sees the gap.
    pub fn skip(&mut self, count: u64) {
        self.flush();
        self.next_seq.0 += count;
    }

    /// Takes the next message. Small ones that are sent together share a symbol, up to the next
    /// [`flush`](Self::flush); none is ever held back to wait for company.
    pub fn push(&mut self, sent_at: Time, message: &[u8]) {
        let label = Label { seq: self.next_seq, sent_at };
        self.next_seq.0 += 1;
        let small = message.len() <= self.max_piece / 4;
        if !small || self.bundle.len() + message.len() > self.max_piece {
            self.flush();
        }
        if small {
            let first = self.bundled.get_or_insert(label);
            first.sent_at = first.sent_at.min(sent_at);
            self.bundle.extend(Piece { begins: true, ends: true, bytes: message }.head());
            self.bundle.extend_from_slice(message);
            return;
        }
        // A long message is cut evenly, so that no repair is mostly padding.
        let chunks = message.chunks(message.len().div_ceil(message.len().div_ceil(self.max_piece)));
        let last = chunks.len() - 1;
        for (index, bytes) in chunks.enumerate() {
            let piece = Piece { begins: index == 0, ends: index == last, bytes };
            self.seal(label, [&piece.head(), bytes]);
        }
    }

    /// Seals the small messages that are waiting.
    pub fn flush(&mut self) {
        if let Some(label) = self.bundled.take() {
            let mut bundle = std::mem::take(&mut self.bundle);
            self.seal(label, [&bundle, &[]]);
            bundle.clear();
            self.bundle = bundle;
        }
    }

    fn seal(&mut self, label: Label, parts: [&[u8]; 2]) {
        if self.births.len() == CAPACITY {
            self.retire(1);
        }
        let (number, len) =
            (self.numbers().end, symbol::OVERHEAD + parts[0].len() + parts[1].len());
        self.encoder.push(len, |room| symbol::seal(&mut self.keys, number, label, parts, room));
        self.births
            .push_back(self.births.back().map_or(label.sent_at, |&last| last.max(label.sent_at)));
    }

    /// The window closes on the deadline, and on nothing else.
    pub fn expire(&mut self, now: Time, deadline: TimeDelta) {
        self.retire(self.births.iter().take_while(|&&born| now - born > deadline).count());
    }

    fn retire(&mut self, count: usize) {
        self.births.drain(..count);
        self.encoder.retire_before(self.numbers().start + count as u64);
    }

    pub fn numbers(&self) -> Range<u64> {
        self.encoder.window()
    }

    pub fn booking(&self, number: u64) -> Option<Booking> {
        let born = *self.births.get(number.checked_sub(self.numbers().start)? as usize)?;
        Some(Booking { number, born })
    }

    pub fn symbol(&self, number: u64) -> &[u8] {
        self.encoder.symbol(number)
    }

    /// The symbols that were born at `since` or later.
    pub fn born_since(&self, since: Time) -> Range<u64> {
        let numbers = self.numbers();
        numbers.start + self.births.partition_point(|&born| born < since) as u64..numbers.end
    }

    pub fn encoder(&self) -> &Encoder {
        &self.encoder
    }

    pub fn mark(&self, now: Time) -> HighWaterMark {
        debug_assert!(self.bundled.is_none(), "a mark would declare the bundle lost");
        HighWaterMark { at: now, symbol: self.numbers().end, seq: self.next_seq }
    }
}

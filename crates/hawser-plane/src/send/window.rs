//! From messages to source symbols: numbering, sealing, and the window that repairs are encoded from.

use std::ops::Range;

use hawser_codec::Encoder;
use hawser_schedule::interleaving::Labels;
use hawser_wire::crypto::Keyring;
use hawser_wire::format::FIRST_NUMBER;
use hawser_wire::format::control::HighWaterMark;
use hawser_wire::format::symbol::{self, Label, Piece};
use hawser_wire::{Seq, Time, TimeDelta};

/// What a source packet takes on the wire beside its symbol, in bytes.
pub const SOURCE_OVERHEAD: usize = 61;
/// A mean over so many messages spans several frames.
const RECENT_MESSAGES: f64 = 256.0;

/// A symbol has one time for all its messages, so they were sent at most this far apart.
const SHARED_WITHIN: TimeDelta = TimeDelta::from_millis(1);

/// The source symbols that are still within their deadline, up to [`Labels::CAPACITY`]. A busier stream's oldest
/// leave early, and are less protected. While they still wait to be sent, new messages are shed instead.
pub struct Window {
    encoder: Encoder,
    keys: Keyring,
    /// Their times never go back.
    pub labels: Labels,
    /// Some message has needed several symbols.
    has_fragments: bool,
    /// The mean for its recent messages.
    pub symbols_per_message: f64,
    /// The most bytes of a message that fit in one symbol.
    max_piece: usize,
    next_seq: Seq,
    /// Small messages share symbols. With fewer packets, a burst that is counted in packets lasts longer and costs more
    /// misses. So they do only when the operator is short of bytes.
    pub(super) shares_symbols: bool,
    /// Small messages that have not been sealed yet, as pieces, and their symbol's label.
    bundle: Vec<u8>,
    bundle_label: Option<Label>,
}

impl Window {
    pub fn new(keys: Keyring, max_symbol: usize) -> Self {
        Self {
            encoder: Encoder::new(FIRST_NUMBER, max_symbol),
            keys,
            labels: Labels::new(FIRST_NUMBER),
            has_fragments: false,
            symbols_per_message: 1.0,
            max_piece: max_symbol - symbol::OVERHEAD - Piece::OVERHEAD,
            next_seq: Seq(0),
            shares_symbols: false,
            bundle: Vec::new(),
            bundle_label: None,
        }
    }

    pub fn next_seq(&self) -> Seq {
        self.next_seq
    }

    /// Uses up message numbers without making symbols. The receiver reports them as lost.
    pub fn skip(&mut self, count: u64) {
        self.flush();
        self.next_seq.0 += count;
    }

    /// The symbols that must be retired early, to make room for a message of this length.
    #[inline]
    pub fn displaced_by(&self, len: usize) -> Range<u64> {
        let new = self.pieces(len) + usize::from(self.bundle_label.is_some());
        let Range { start, end } = self.numbers();
        start..(end + new as u64).saturating_sub(Labels::CAPACITY).max(start)
    }

    #[inline]
    fn pieces(&self, len: usize) -> usize {
        if len <= self.max_piece { 1 } else { len.div_ceil(self.max_piece) }
    }

    /// Takes the next message, or one whose number was skipped. Small messages in order may share a symbol until the next
    /// [`flush`](Self::flush).
    pub fn push(&mut self, label: Label, message: &[u8]) {
        let is_next = label.seq == self.next_seq;
        self.next_seq.0 += u64::from(is_next);
        self.symbols_per_message +=
            (self.pieces(message.len()) as f64 - self.symbols_per_message) / RECENT_MESSAGES;
        let small = self.shares_symbols && is_next && message.len() <= self.max_piece / 4;
        let is_apart = |it: Label| {
            it.sent_at.max(label.sent_at) - it.sent_at.min(label.sent_at) > SHARED_WITHIN
        };
        if !small
            || self.bundle.len() + message.len() > self.max_piece
            || self.bundle_label.is_some_and(is_apart)
        {
            self.flush();
        }
        if small {
            let first = self.bundle_label.get_or_insert(label);
            first.sent_at = first.sent_at.min(label.sent_at);
            self.bundle.extend(Piece { begins: true, ends: true, bytes: message }.head());
            self.bundle.extend_from_slice(message);
            return;
        }
        if message.len() <= self.max_piece {
            return self.seal(
                label,
                [&Piece { begins: true, ends: true, bytes: message }.head(), message],
            );
        }
        // A long message is cut into equal pieces, so that no repair is mostly padding.
        let chunks = message.chunks(message.len().div_ceil(self.pieces(message.len())));
        let last = chunks.len() - 1;
        self.has_fragments = true;
        for (index, bytes) in chunks.enumerate() {
            let piece = Piece { begins: index == 0, ends: index == last, bytes };
            self.seal(label, [&piece.head(), bytes]);
        }
    }

    /// Seals the small messages that are waiting.
    #[inline]
    pub fn flush(&mut self) {
        if let Some(label) = self.bundle_label.take() {
            let mut bundle = std::mem::take(&mut self.bundle);
            self.seal(label, [&bundle, &[]]);
            bundle.clear();
            self.bundle = bundle;
        }
    }

    fn seal(&mut self, label: Label, parts: [&[u8]; 2]) {
        let (number, len) =
            (self.numbers().end, symbol::OVERHEAD + parts[0].len() + parts[1].len());
        self.encoder.push(len, |room| symbol::seal(&mut self.keys, number, label, parts, room));
        let sent_at = self.labels.newest().unwrap_or_default().max(label.sent_at);
        self.labels.push(sent_at, (len + SOURCE_OVERHEAD) as u16);
    }

    #[inline]
    pub fn retire_before(&mut self, first: u64) {
        self.labels.retire_before(first);
        self.encoder.retire_before(first);
    }

    #[inline]
    pub fn numbers(&self) -> Range<u64> {
        self.labels.numbers()
    }

    pub fn has_fragments(&self) -> bool {
        self.has_fragments
    }

    pub fn encoder(&self) -> &Encoder {
        &self.encoder
    }

    pub fn mark(&self, now: Time) -> HighWaterMark {
        debug_assert!(self.bundle_label.is_none(), "a mark would declare the bundle lost");
        HighWaterMark { at: now, symbol: self.numbers().end, seq: self.next_seq }
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::crypto::Secret;

    use super::*;

    #[test]
    fn messages_share_a_symbol_only_if_they_were_sent_at_about_the_same_time() {
        let mut window = Window::new(Keyring::new(Secret::new([7; 32])), 1_200);
        window.shares_symbols = true;
        for (seq, micros) in [20_000, 20_500, 40_000, 40_900, 10_000].into_iter().enumerate() {
            let sent_at = Time::default() + TimeDelta::from_micros(micros);
            window.push(Label { seq: Seq(seq as u64), sent_at }, b"voice");
        }
        window.flush();
        assert_eq!(window.numbers().count(), 3);
    }
}

//! Decrypts the decoder's symbols, and reads their pieces.

use std::ops::Range;

use hawser_codec::{Decoder, Work};
use hawser_wire::crypto::Keyring;
use hawser_wire::format::control::HighWaterMark;
use hawser_wire::format::symbol::{self, FIRST_PIECE, Label, Sealed};
use hawser_wire::{Seq, Time};

/// The work of reading one piece of a symbol, or of skipping a gap.
pub const PIECE_WORK: Work = Work(40);
/// The work of decrypting a symbol: a fixed part, and a unit for this many bytes.
const OPEN_WORK: Work = Work(150);
const OPEN_BYTES_PER_UNIT: usize = 4;

/// Everything that is needed to decrypt a known symbol, borrowed from the reassembler.
pub struct Opener<'a> {
    pub decoder: &'a Decoder,
    pub keys: &'a mut Keyring,
    /// Truncated timestamps and message numbers are expanded relative to this.
    pub latest: HighWaterMark,
    pub work: &'a mut Work,
}

/// A decrypted symbol.
pub struct Opened {
    pub text: Vec<u8>,
    /// Offset of the next piece in `text`.
    at: usize,
    /// The label of the next piece.
    label: Label,
}

/// A whole message or a fragment, by its place in [`Opened::text`].
pub struct Piece {
    pub begins: bool,
    pub ends: bool,
    pub bytes: Range<usize>,
}

impl Opener<'_> {
    /// Decrypts a symbol into `opened`. One that is missing or not authentic has no pieces.
    pub fn open(&mut self, number: u64, opened: &mut Opened) {
        let symbol = self.decoder.symbol(number).unwrap_or_default();
        *self.work += OPEN_WORK + Work((symbol.len() / OPEN_BYTES_PER_UNIT) as u64);
        let sealed = Sealed::parse(symbol, self.latest.at).ok();
        match sealed.and_then(|it| it.open(self.keys, number, self.latest.seq, &mut opened.text)) {
            Some(label) => (opened.label, opened.at) = (label, FIRST_PIECE),
            None => opened.discard(),
        }
    }

    pub fn count_piece(&mut self) {
        *self.work += PIECE_WORK;
    }
}

impl Opened {
    pub fn next_piece(&mut self) -> Option<(Label, Piece)> {
        let piece = symbol::Piece::parse(&self.text[self.at..]).ok()?;
        let (label, start) = (self.label, self.at + symbol::Piece::OVERHEAD);
        self.at = start + piece.bytes.len();
        self.label.seq.0 += 1;
        Some((label, Piece { begins: piece.begins, ends: piece.ends, bytes: start..self.at }))
    }

    pub fn is_used_up(&self) -> bool {
        self.at == self.text.len()
    }

    /// Skips the remaining pieces.
    pub fn discard(&mut self) {
        self.at = self.text.len();
    }
}

impl Default for Opened {
    fn default() -> Self {
        let label = Label { seq: Seq(0), sent_at: Time::default() };
        Self { text: Vec::new(), at: 0, label }
    }
}

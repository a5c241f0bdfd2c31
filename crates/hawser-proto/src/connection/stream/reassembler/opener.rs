//! Decrypts the decoder's symbols, and reads their pieces.

use std::cell::RefCell;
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

/// The most buffers that a thread keeps for reuse.
const MAX_SPARES: usize = 1_024;

thread_local! {
    /// A text is needed only until the end of its turn. So a thread's streams share their buffers, which stay in the cache.
    static SPARES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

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
        let new = Opened::new(self.keys, self.latest, number, symbol);
        self.accept(new.map(|(_, it)| it).unwrap_or_default(), opened);
    }

    /// Counts the work of a symbol that has been decrypted, and moves it into `opened`.
    pub fn accept(&mut self, new: Opened, opened: &mut Opened) {
        let len = new.text.len() + symbol::OVERHEAD - FIRST_PIECE;
        *self.work += OPEN_WORK + Work((len / OPEN_BYTES_PER_UNIT) as u64);
        *opened = new;
    }

    pub fn count_piece(&mut self) {
        *self.work += PIECE_WORK;
    }
}

impl Opened {
    /// Decrypts a symbol if it is authentic, and also returns its length without padding.
    pub fn new(
        keys: &mut Keyring,
        latest: HighWaterMark,
        number: u64,
        padded: &[u8],
    ) -> Option<(usize, Self)> {
        let (sealed, mut opened) = (Sealed::parse(padded, latest.at).ok()?, Self::default());
        opened.text = SPARES.with_borrow_mut(Vec::pop).unwrap_or_default();
        opened.label = sealed.open(keys, number, latest.seq, &mut opened.text)?;
        opened.at = FIRST_PIECE;
        Some((sealed.unpadded_len(), opened))
    }

    /// When its messages were sent, by the sender's clock.
    pub fn sent_at(&self) -> Time {
        self.label.sent_at
    }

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

impl Drop for Opened {
    #[inline]
    fn drop(&mut self) {
        if self.text.capacity() > 0 {
            // It fails only while the thread ends.
            _ = SPARES.try_with(|spares| {
                let mut spares = spares.borrow_mut();
                if spares.len() < MAX_SPARES {
                    spares.push(std::mem::take(&mut self.text));
                }
            });
        }
    }
}

impl Default for Opened {
    fn default() -> Self {
        let label = Label { seq: Seq(0), sent_at: Time::default() };
        Self { text: Vec::new(), at: 0, label }
    }
}

//! A symbol: the sealed unit that is coded. It holds a few small messages, one message, or part of
//! a long one.
//!
//! ```text
//! length:2  stamp:4  sealed( first message number:4  { flags and length:2  bytes }... )  tag:16
//! ```
//!
//! The length is there because a decoded symbol comes padded. The stamp is in the clear so that a
//! waiting symbol's deadline is known without opening it; the seal binds all 64 bits of it.

use hawser_codec::widen;

use super::Reader;
use crate::crypto::{Keyring, TAG_LEN};
use crate::{DropReason, Seq, Time, TimeDelta};

const CLEAR_LEN: usize = 6;
const NUMBER_LEN: usize = 4;
/// What a symbol adds to the pieces in it.
pub const OVERHEAD: usize = CLEAR_LEN + NUMBER_LEN + TAG_LEN;

/// A message, or part of one.
#[derive(Clone, Copy, Debug)]
pub struct Piece<'a> {
    pub begins: bool,
    pub ends: bool,
    pub bytes: &'a [u8],
}

impl<'a> Piece<'a> {
    pub const OVERHEAD: usize = 2;
    const BEGINS: u16 = 0x8000;
    const ENDS: u16 = 0x4000;

    pub fn head(&self) -> [u8; 2] {
        let flags = (u16::from(self.begins) * Self::BEGINS) | (u16::from(self.ends) * Self::ENDS);
        (flags | self.bytes.len() as u16).to_be_bytes()
    }

    pub fn parse(bytes: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(bytes);
        let head = reader.u16()?;
        let bytes = reader.take((head & !(Self::BEGINS | Self::ENDS)).into())?;
        Ok(Self { begins: head & Self::BEGINS != 0, ends: head & Self::ENDS != 0, bytes })
    }
}

/// What a symbol says of the pieces in it.
#[derive(Clone, Copy, Debug)]
pub struct Label {
    /// The number of the first piece's message. Each later piece begins the next.
    pub seq: Seq,
    /// By the sender's clock; none of them was sent earlier.
    pub sent_at: Time,
}

/// Fills `symbol`, which is [`OVERHEAD`] longer than the encoded pieces in `parts`.
pub fn seal(keys: &mut Keyring, number: u64, label: Label, parts: [&[u8]; 2], symbol: &mut [u8]) {
    let (len, stamp) = (symbol.len(), label.sent_at.as_nanos() / 1_000);
    let (clear, rest) = symbol.split_at_mut(CLEAR_LEN);
    clear[..2].copy_from_slice(&(len as u16).to_be_bytes());
    clear[2..].copy_from_slice(&(stamp as u32).to_be_bytes());
    let (text, tag) = rest.split_at_mut(rest.len() - TAG_LEN);
    let mut at = 0;
    for part in [&(label.seq.0 as u32).to_be_bytes(), parts[0], parts[1]] {
        text[at..at + part.len()].copy_from_slice(part);
        at += part.len();
    }
    tag.copy_from_slice(&keys.cipher(number).seal(number, &stamp.to_be_bytes(), text));
}

/// A symbol that has not been opened.
#[derive(Clone, Copy, Debug)]
pub struct Sealed<'a> {
    stamp: u64,
    sealed: &'a [u8],
}

impl<'a> Sealed<'a> {
    /// `padded` may run on in zeros. `near` is a recent time on the sender's clock.
    pub fn parse(padded: &'a [u8], near: Time) -> Result<Self, DropReason> {
        let mut reader = Reader::new(padded);
        let len = usize::from(reader.u16()?);
        let stamp = widen(reader.u32()?.into(), 32, near.as_nanos() / 1_000);
        if len < OVERHEAD {
            return Err(DropReason::Malformed);
        }
        let sealed = reader.take(len - CLEAR_LEN)?;
        // A false equation could leave the symbol whole and its padding not. Better to know.
        if reader.rest().iter().any(|&byte| byte != 0) {
            return Err(DropReason::Malformed);
        }
        Ok(Self { stamp, sealed })
    }

    pub fn unpadded_len(&self) -> usize {
        CLEAR_LEN + self.sealed.len()
    }

    pub fn sent_at(&self) -> Time {
        Time::default() + TimeDelta::from_micros(self.stamp)
    }

    /// Opens it into `text`, where its pieces then start at [`FIRST_PIECE`].
    pub fn open(
        &self,
        keys: &mut Keyring,
        number: u64,
        near: Seq,
        text: &mut Vec<u8>,
    ) -> Option<Label> {
        if !keys.cipher(number).open(number, &self.stamp.to_be_bytes(), self.sealed, text) {
            return None;
        }
        let seq = Seq(widen(Reader::new(text).u32().ok()?.into(), 32, near.0));
        Some(Label { seq, sent_at: self.sent_at() })
    }
}

/// Where the pieces start in an opened symbol.
pub const FIRST_PIECE: usize = NUMBER_LEN;

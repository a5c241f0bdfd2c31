//! Feedback on one hop: the HopReceipt record, and the request for receipts.
//!
//! ```text
//! HopReceipt    session:2  packet number:2  held:2  ( stream:1  first:4  length:1  bitmap )...
//! TrunkReceipt  ( member:1  session:2  stream:1  first:4 )...
//! ```
//!
//! A hop receipt goes from the far side of a hop to whoever sends into it, and no further.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::Reader;
use super::hop::MAX_RECODED_STREAMS;
use super::packet::SessionTag;
use crate::{DropReason, Group, TimeDelta};

/// The longest bitmap.
const BITMAP_BYTES: usize = 64;
/// The unit of [`HopReceipt::held`]. Two bytes then hold a second.
const HELD_UNIT_MICROS: u64 = 16;

/// What the far side of a hop has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HopReceipt {
    pub session: SessionTag,
    /// The low bits of the path's packet number that came last, and how long ago that was.
    pub packet_number: u16,
    pub held: TimeDelta,
    /// With none, the receipt only measures the hop's round trip.
    pub streams: ArrayVec<KnownSymbols, MAX_RECODED_STREAMS>,
}

/// The symbols of one stream that need not be sent any more, by the low 32 bits of their numbers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownSymbols {
    /// The stream's byte in data packets.
    pub stream: u8,
    /// All before this one are known, or no longer wanted.
    first: u32,
    /// One bit for each symbol from `first` on, from the lowest bit of the first byte.
    bitmap: [u8; BITMAP_BYTES],
}

impl HopReceipt {
    pub fn of_stream(&self, stream: u8) -> Option<&KnownSymbols> {
        self.streams.iter().find(|known| known.stream == stream)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let held = u16::try_from(self.held.as_micros() / HELD_UNIT_MICROS).unwrap_or(u16::MAX);
        out.extend(self.session.0);
        out.extend(self.packet_number.to_be_bytes());
        out.extend(held.to_be_bytes());
        for KnownSymbols { stream, first, bitmap } in &self.streams {
            let len = bitmap.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            out.push(*stream);
            out.extend(first.to_be_bytes());
            out.push(len as u8);
            out.extend(&bitmap[..len]);
        }
    }

    pub fn parse(body: &[u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(body);
        let (session, packet_number) = (SessionTag(reader.array()?), reader.u16()?);
        let held = TimeDelta::from_micros(u64::from(reader.u16()?) * HELD_UNIT_MICROS);
        let mut streams = ArrayVec::new();
        while !reader.is_empty() {
            let mut known = KnownSymbols::new(reader.u8()?, reader.u32()?);
            let len = reader.u8()?.into();
            let bitmap = known.bitmap.get_mut(..len).ok_or(DropReason::Malformed)?;
            bitmap.copy_from_slice(reader.take(len)?);
            streams.try_push(known).map_err(|_| DropReason::Malformed)?;
        }
        Ok(Self { session, packet_number, held, streams })
    }
}

impl KnownSymbols {
    /// How many symbols it can name after one that is missing.
    pub const SPAN: u32 = 8 * BITMAP_BYTES as u32;

    /// All symbols before `first`, and no other.
    pub fn new(stream: u8, first: u32) -> Self {
        Self { stream, first, bitmap: [0; BITMAP_BYTES] }
    }

    pub fn contains(&self, number: u32) -> bool {
        let offset = number.wrapping_sub(self.first);
        let byte = self.bitmap.get(offset as usize / 8);
        byte.map_or((offset as i32) < 0, |byte| byte >> (offset % 8) & 1 != 0)
    }

    /// Whether it contains all of these.
    pub fn covers(&self, numbers: Range<u64>) -> bool {
        let is_named = |&number: &u64| (number as u32).wrapping_sub(self.first) as i32 >= 0;
        numbers.rev().take_while(is_named).all(|number| self.contains(number as u32))
    }

    /// Adds a symbol. The missing ones that are then too old for the bitmap count as no longer wanted.
    pub fn insert(&mut self, number: u32) {
        let offset = number.wrapping_sub(self.first);
        if (offset as i32) < 0 {
            return;
        }
        self.drop_bytes((offset as usize / 8 + 1).saturating_sub(BITMAP_BYTES));
        let offset = number.wrapping_sub(self.first);
        self.bitmap[offset as usize / 8] |= 1 << (offset % 8);
        self.drop_bytes(self.bitmap.iter().take_while(|&&byte| byte == u8::MAX).count());
    }

    fn drop_bytes(&mut self, count: usize) {
        if count > 0 {
            self.first = self.first.wrapping_add(8 * count as u32);
            let count = count.min(BITMAP_BYTES);
            self.bitmap.copy_within(count.., 0);
            self.bitmap[BITMAP_BYTES - count..].fill(0);
        }
    }
}

/// One entry of a TrunkReceipt: how far a stream has come at its receiver, over all paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Its connection's number in the group.
    pub member: u8,
    pub session: SessionTag,
    pub stream: u8,
    /// All symbols before this one are known, or no longer wanted.
    pub first: u32,
}

impl Progress {
    pub const LEN: usize = 8;

    pub fn bytes(self) -> [u8; Self::LEN] {
        let ([a, b], [c, d, e, f]) = (self.session.0, self.first.to_be_bytes());
        [self.member, a, b, self.stream, c, d, e, f]
    }

    /// The entries of a TrunkReceipt.
    pub fn all_in(body: &[u8]) -> impl Iterator<Item = Self> {
        body.as_chunks().0.iter().map(|&[member, a, b, stream, c, d, e, f]| Self {
            member: member % Group::SIZE as u8,
            session: SessionTag([a, b]),
            stream,
            first: u32::from_be_bytes([c, d, e, f]),
        })
    }
}

/// Asks the far side of a hop for receipts. If it names no stream, one with each Status is enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReceiptRequest([Option<u8>; MAX_RECODED_STREAMS]);

impl ReceiptRequest {
    /// The bytes of the streams.
    pub fn streams(self) -> impl Iterator<Item = u8> + Clone {
        self.0.into_iter().flatten()
    }

    pub fn names_a_stream(self) -> bool {
        self.0[0].is_some()
    }
}

impl FromIterator<u8> for ReceiptRequest {
    fn from_iter<I: IntoIterator<Item = u8>>(streams: I) -> Self {
        let mut streams = streams.into_iter().fuse();
        Self(std::array::from_fn(|_| streams.next()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn known_symbols_agree_with_a_plain_set_across_the_wrap_and_on_the_wire() {
        let (start, mut rng) = (u64::from(u32::MAX) - 700, fastrand::Rng::with_seed(1));
        let (mut known, mut set) = (KnownSymbols::new(7, start as u32), BTreeSet::new());
        for newest in start..start + 3_000 {
            let number = newest - rng.u64(..4).min(newest - start);
            known.insert(number as u32);
            set.insert(number);
            let recent = (newest - 490).max(start)..newest + 600;
            assert!(recent.clone().all(|it| known.contains(it as u32) == set.contains(&it)));
            let run = newest - rng.u64(..3).min(newest - start)..newest + 1;
            assert_eq!(known.covers(run.clone()), run.clone().all(|it| set.contains(&it)));
            assert!(known.contains((newest - 520).max(start - 1) as u32));

            let (streams, mut body) = ([known.clone()].into_iter().collect(), Vec::new());
            let receipt = HopReceipt { streams, packet_number: 9, ..HopReceipt::default() };
            receipt.write(&mut body);
            assert_eq!(HopReceipt::parse(&body), Ok(receipt));
        }
    }

    #[test]
    fn a_receipt_with_too_long_a_bitmap_or_too_many_streams_is_malformed() {
        let receipt = |stream: &[u8], count| [&[0; 6][..], &stream.repeat(count)].concat();
        let with_bitmap = |len: u8| [&[0, 0, 0, 0, 0, len][..], &vec![1; len.into()]].concat();
        let parses = |len, count| HopReceipt::parse(&receipt(&with_bitmap(len), count)).is_ok();
        assert_eq!([parses(64, 4), parses(65, 1), parses(0, 5)], [true, false, false]);
    }
}

//! What a sender says of an earlier epoch that its receiver has not confirmed to the end.

use super::{Reader, write_varint};
use crate::{DropReason, Seq};

/// The end of one such epoch. It has all that a receiver needs, whatever that remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EarlierEnd {
    /// Which epoch.
    pub epoch: u64,
    /// The name of the session that it was in.
    pub session: u64,
    /// The receiver has accounted for the numbers before this.
    pub confirmed: Seq,
    /// It had no message from this number on.
    pub next: Seq,
}

impl EarlierEnd {
    pub(super) fn write(self, out: &mut Vec<u8>) {
        out.extend([self.epoch, self.session].into_iter().flat_map(u64::to_be_bytes));
        write_varint(self.confirmed.0, out);
        write_varint(self.next.0, out);
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (epoch, session) = (reader.u64()?, reader.u64()?);
        let (confirmed, next) = (Seq(reader.varint()?), Seq(reader.varint()?));
        (confirmed <= next)
            .then_some(Self { epoch, session, confirmed, next })
            .ok_or(DropReason::Malformed)
    }
}

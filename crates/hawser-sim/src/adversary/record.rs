//! The records in a trunk's datagram, which anyone on the path can read.

use hawser_proto::ConnectionId;

use super::kind;

/// The bytes of a datagram before its records, and after them.
pub(super) const HEAD_LEN: usize = 8;
pub(super) const TAG_LEN: usize = 8;
/// The bytes that a datagram adds to the body of its only record.
pub const OVERHEAD: usize = HEAD_LEN + 4 + TAG_LEN;

/// One record.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// One of [`kind`].
    pub kind: u8,
    /// Its connection.
    pub connection: ConnectionId,
    /// Its first two bytes.
    pub head: [u8; 2],
    /// The bytes after its length.
    pub body: &'a [u8],
}

/// The records of a datagram. There are none unless it is in a trunk.
pub fn records(datagram: &[u8]) -> impl Iterator<Item = Record<'_>> {
    let is_trunk = datagram.len() >= HEAD_LEN + TAG_LEN && datagram[0] >> 4 == kind::TRUNK;
    let mut rest = if is_trunk { &datagram[HEAD_LEN..datagram.len() - TAG_LEN] } else { &[] };
    std::iter::from_fn(move || {
        let (&[first, second, high, low], after) = rest.split_first_chunk()?;
        let body;
        (body, rest) = after.split_at_checked(u16::from_be_bytes([high, low]).into())?;
        let opener = u32::from_be_bytes(*datagram[1..].first_chunk()?);
        let connection = ConnectionId(opener & !31 | u32::from(second & 31));
        (first >> 4 != 0).then_some(Record {
            kind: first >> 4,
            connection,
            head: [first, second],
            body,
        })
    })
}

//! Attackers who know the wire format. Those who only copy and damage datagrams are in
//! [`link`](crate::link).
//!
//! Everything here is derived from `docs/protocol.md`, as a real attacker would derive it. So the
//! protocol needs no back door.

mod liar;
pub mod lies;
pub mod record;

pub use self::liar::{HopPacket, Liar, Lie};

/// The types of datagrams and the kinds of records in `docs/protocol.md`. Each is in the top four bits of
/// its first byte.
#[expect(missing_docs, reason = "the specification defines them")]
pub mod kind {
    pub const INITIAL: u8 = 0;
    pub const COOKIE_REPLY: u8 = 1;
    pub const INITIAL_WITH_COOKIE: u8 = 2;
    pub const TRUNK: u8 = 14;
    pub const WRONG_VERSION: u8 = 15;

    pub const ATTACH: u8 = 1;
    pub const ACK: u8 = 2;
    pub const STATUS: u8 = 3;
    pub const INITIATION: u8 = 4;
    pub const CONTROL: u8 = 6;
    pub const SOURCE: u8 = 7;
    pub const REPAIR: u8 = 8;
    pub const RECODED: u8 = 9;
    pub const PART: u8 = 10;
    pub const HOP_RECEIPT: u8 = 11;
    pub const SKIPPED: u8 = 12;
    pub const TRUNK_RECEIPT: u8 = 13;

    pub const EQUATIONS: &[u8] = &[REPAIR, RECODED];
    pub const DATA: &[u8] = &[SOURCE, REPAIR, RECODED];
    pub const CONTROL_AND_DATA: &[u8] = &[CONTROL, SOURCE, REPAIR, RECODED];

    /// The type of a datagram that is not empty. For one in a trunk it is the highest kind of its
    /// records, and an Attach or a receipt counts as a Status.
    pub fn of(datagram: &[u8]) -> u8 {
        let counted = |kind: u8| {
            if matches!(kind, HOP_RECEIPT | TRUNK_RECEIPT) { STATUS } else { kind.max(STATUS) }
        };
        let kinds = super::record::records(datagram).map(|record| counted(record.kind));
        kinds.max().unwrap_or(datagram[0] >> 4)
    }
}

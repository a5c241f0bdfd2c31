//! Attackers who know the wire format. Those who only copy and damage datagrams are in
//! [`link`](crate::link).
//!
//! Everything here is derived from `docs/protocol.md`, as a real attacker would derive it. So the
//! protocol needs no back door.

mod liar;
pub mod lies;

pub use self::liar::{HopPacket, Liar, Lie};

/// The packet kinds of `docs/protocol.md`. The kind is the top four bits of a datagram.
#[expect(missing_docs, reason = "the specification defines them")]
pub mod kind {
    pub const INITIAL: u8 = 0;
    pub const COOKIE_REPLY: u8 = 1;
    pub const INITIAL_WITH_COOKIE: u8 = 2;
    pub const STATUS: u8 = 3;
    pub const INITIATION: u8 = 4;
    pub const CONTROL: u8 = 6;
    pub const SOURCE: u8 = 7;
    pub const REPAIR: u8 = 8;
    pub const RECODED: u8 = 9;
    pub const SOURCE_WITH_FRAMES: u8 = 10;
    pub const REPAIR_WITH_FRAMES: u8 = 11;

    pub const SOURCES: &[u8] = &[SOURCE, SOURCE_WITH_FRAMES];
    pub const EQUATIONS: &[u8] = &[REPAIR, REPAIR_WITH_FRAMES, RECODED];
    pub const DATA: &[u8] = &[SOURCE, REPAIR, RECODED, SOURCE_WITH_FRAMES, REPAIR_WITH_FRAMES];
    pub const DATA_WITH_FRAMES: &[u8] = &[SOURCE_WITH_FRAMES, REPAIR_WITH_FRAMES];
    pub const CONTROL_AND_DATA: &[u8] =
        &[CONTROL, SOURCE, REPAIR, RECODED, SOURCE_WITH_FRAMES, REPAIR_WITH_FRAMES];

    /// The kind of a datagram that is not empty.
    pub fn of(datagram: &[u8]) -> u8 {
        datagram[0] >> 4
    }
}

//! Explicit congestion notification (RFC 3168).

/// The ECN field of a datagram's IP header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ecn {
    /// The sender does not use ECN, so a congested router drops the datagram.
    #[default]
    NotEct = 0b00,
    /// The sender uses ECN in the way of L4S (RFC 9331).
    Ect1 = 0b01,
    /// The sender uses classic ECN.
    Ect0 = 0b10,
    /// Congestion experienced: a router has marked the datagram in place of dropping it.
    Ce = 0b11,
}

impl Ecn {
    /// From the two low bits of IPv4's TOS byte or IPv6's traffic class. The others are ignored.
    pub fn from_bits(bits: u8) -> Self {
        [Self::NotEct, Self::Ect1, Self::Ect0, Self::Ce][usize::from(bits & 0b11)]
    }
}

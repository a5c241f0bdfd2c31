//! The wire format. All parsing is in this module: hostile input becomes a checked value or
//! [`DropReason::Malformed`]. Integers are big-endian.

pub mod control;
pub mod handshake;
pub mod hop;
pub mod packet;
pub mod report;
pub mod symbol;
#[cfg(test)]
mod tests;
pub mod token;

use std::net::SocketAddr;

use crate::{ConnectionId, DropReason, Role, Time, TimeDelta};

/// Offset of the connection id (four bytes, big-endian) in every datagram. The kernel reads it to steer
/// each datagram to its connection's thread.
pub const CONNECTION_ID_OFFSET: usize = 1;

/// The first symbol number, and the first packet number of a path. It is just below 2^32, so even a
/// short run tests the wrap of the truncated numbers and a key update.
pub const FIRST_NUMBER: u64 = (1 << 32) - 500;

/// Size of the IPv6 and UDP headers, in bytes.
pub const MAX_IP_OVERHEAD: usize = 48;

/// The connection that a datagram claims to belong to, and the end that it travels towards.
pub fn addressee(datagram: &[u8]) -> Result<(ConnectionId, Role), DropReason> {
    Header::parse(datagram).map(|header| (header.connection, header.towards))
}

/// Size of a datagram of `len` bytes with the IP and UDP headers for `address`.
pub fn wire_len(address: SocketAddr, len: usize) -> usize {
    len + if address.ip().to_canonical().is_ipv4() { 28 } else { MAX_IP_OVERHEAD }
}

/// The packet type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    // The hop layer's own packets.
    Initial,
    CookieReply,
    InitialWithCookie,
    Status,
    // Forwarded from end to end.
    Initiation,
    Response,
    Control,
    Source,
    Repair,
    // Written by a relay.
    Recoded,
    // A source or a repair that also carries control frames.
    SourceWithFrames,
    RepairWithFrames,
}

impl Kind {
    const ALL: [Self; 12] = [
        Self::Initial,
        Self::CookieReply,
        Self::InitialWithCookie,
        Self::Status,
        Self::Initiation,
        Self::Response,
        Self::Control,
        Self::Source,
        Self::Repair,
        Self::Recoded,
        Self::SourceWithFrames,
        Self::RepairWithFrames,
    ];

    pub fn data(is_source: bool, has_frames: bool) -> Self {
        match (is_source, has_frames) {
            (true, false) => Self::Source,
            (false, false) => Self::Repair,
            (true, true) => Self::SourceWithFrames,
            (false, true) => Self::RepairWithFrames,
        }
    }

    pub fn is_source(self) -> bool {
        matches!(self, Self::Source | Self::SourceWithFrames)
    }

    /// Whether it is a source or a repair.
    pub fn is_data(self) -> bool {
        self.is_source() || matches!(self, Self::Repair | Self::RepairWithFrames)
    }

    pub fn has_frames(self) -> bool {
        matches!(self, Self::Control | Self::SourceWithFrames | Self::RepairWithFrames)
    }
}

/// The header of every datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub towards: Role,
    pub path: usize,
    pub connection: ConnectionId,
}

impl Header {
    pub const LEN: usize = 5;

    pub fn parse(datagram: &[u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(datagram);
        let first = usize::from(reader.u8()?);
        Ok(Self {
            kind: *Kind::ALL.get(first >> 4).ok_or(DropReason::Malformed)?,
            towards: if first & 8 == 0 { Role::Initiator } else { Role::Responder },
            path: first & 7,
            connection: ConnectionId(reader.u32()?),
        })
    }

    pub fn bytes(self) -> [u8; Self::LEN] {
        let towards = u8::from(self.towards == Role::Responder);
        let [a, b, c, d] = self.connection.0.to_be_bytes();
        [(self.kind as u8) << 4 | towards << 3 | self.path as u8, a, b, c, d]
    }

    /// A header in the same direction, with another packet type.
    pub fn with(self, kind: Kind) -> Self {
        Self { kind, ..self }
    }

    /// A header in the opposite direction.
    pub fn answer(self, kind: Kind) -> Self {
        Self { kind, towards: self.towards.peer(), ..self }
    }
}

/// Reads fields from the front of a byte slice.
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Starts after a datagram's header.
    pub fn after_header(datagram: &'a [u8]) -> Result<Self, DropReason> {
        datagram.get(Header::LEN..).map(Self).ok_or(DropReason::Malformed)
    }

    pub fn take(&mut self, len: usize) -> Result<&'a [u8], DropReason> {
        self.0.split_off(..len).ok_or(DropReason::Malformed)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DropReason> {
        let (array, rest) = self.0.split_first_chunk().ok_or(DropReason::Malformed)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn u8(&mut self) -> Result<u8, DropReason> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u16(&mut self) -> Result<u16, DropReason> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32, DropReason> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64, DropReason> {
        self.array().map(u64::from_be_bytes)
    }

    /// An integer below 2^62, as in QUIC. A few such values can be added without overflow.
    pub fn u62(&mut self) -> Result<u64, DropReason> {
        Some(self.u64()?).filter(|value| value >> 62 == 0).ok_or(DropReason::Malformed)
    }

    /// The counterpart of [`write_varint`].
    pub fn varint(&mut self) -> Result<u64, DropReason> {
        let first = self.u8()?;
        let rest = self.take((1 << (first >> 6)) - 1)?;
        Ok(rest.iter().fold(u64::from(first & 0x3f), |value, &byte| value << 8 | u64::from(byte)))
    }

    pub fn flag(&mut self) -> Result<bool, DropReason> {
        self.u8().map(|byte| byte != 0)
    }

    /// The counterpart of [`flags`].
    pub fn flags<const N: usize>(&mut self) -> Result<[bool; N], DropReason> {
        self.u8().map(|byte| std::array::from_fn(|bit| byte >> bit & 1 != 0))
    }

    pub fn time(&mut self) -> Result<Time, DropReason> {
        self.u62().map(Time::from_nanos)
    }

    /// The counterpart of [`duration_bytes`].
    pub fn duration(&mut self) -> Result<TimeDelta, DropReason> {
        self.u32().map(|micros| TimeDelta::from_micros(micros.into()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn rest(self) -> &'a [u8] {
        self.0
    }
}

/// Packs flags into one byte, with the first in the lowest bit.
pub fn flags<const N: usize>(set: [bool; N]) -> u8 {
    set.iter().rev().fold(0, |byte, &flag| byte << 1 | u8::from(flag))
}

/// Encodes a duration as whole microseconds. It saturates at 71 minutes.
pub fn duration_bytes(duration: TimeDelta) -> [u8; 4] {
    u32::try_from(duration.as_micros()).unwrap_or(u32::MAX).to_be_bytes()
}

/// Splits the tag or MAC off the end of a packet.
pub fn split_tag<const N: usize>(bytes: &[u8]) -> Result<(&[u8], &[u8; N]), DropReason> {
    bytes.split_last_chunk().ok_or(DropReason::Malformed)
}

/// Appends a variable-length integer (RFC 9000, section 16). A value above 2^62 - 1 is cut to that.
pub fn write_varint(value: u64, out: &mut Vec<u8>) {
    let value = value.min((1 << 62) - 1);
    let prefix = [6, 14, 30].into_iter().filter(|bits| value >> bits != 0).count();
    let (start, len) = (out.len(), 1 << prefix);
    out.extend(&value.to_be_bytes()[8 - len..]);
    out[start] |= (prefix as u8) << 6;
}

//! The packets of the hop layer, between an end and its relay or the end that listens.

use hawser_codec::expand;

use super::{Header, Reader, duration_bytes, flags, split_tag};
use crate::crypto::{SHORT_TAG_LEN, TAG_LEN};
use crate::{DropReason, Rate, Time, TimeDelta, TokenClaims};

/// The protocol version. Every Initial carries it.
const VERSION: u8 = 2;

const PACKET_NUMBER_LEN: usize = 3;
/// Bytes that the hop layer adds to each body.
pub const OVERHEAD: usize = Header::LEN + PACKET_NUMBER_LEN + SHORT_TAG_LEN;

/// A packet within a hop session, parsed but not authenticated.
///
/// ```text
/// header:5  packet number:3  body  tag:8
/// ```
pub struct HopPacket<'a> {
    truncated_number: u32,
    pub body: &'a [u8],
    /// The bytes that the tag covers: all those before it.
    pub tagged: &'a [u8],
    pub tag: &'a [u8; SHORT_TAG_LEN],
}

impl<'a> HopPacket<'a> {
    /// Appends the fields before the body.
    pub fn write_head(header: Header, packet_number: u64, out: &mut Vec<u8>) {
        out.extend(header.bytes());
        out.extend(&packet_number.to_be_bytes()[8 - PACKET_NUMBER_LEN..]);
    }

    pub fn parse(datagram: &'a [u8]) -> Result<Self, DropReason> {
        let (tagged, tag) = split_tag(datagram)?;
        let mut reader = Reader::new(tagged);
        let [.., a, b, c] = reader.array::<{ Header::LEN + PACKET_NUMBER_LEN }>()?;
        let truncated_number = u32::from_be_bytes([0, a, b, c]);
        Ok(Self { truncated_number, body: reader.rest(), tagged, tag })
    }

    /// The full packet number that is closest to `expected` (RFC 9000, appendix A.3).
    pub fn expand_number(&self, expected: u64) -> u64 {
        expand(self.truncated_number.into(), 8 * PACKET_NUMBER_LEN as u32, expected)
    }
}

/// Asks for a [`Cookie`]. It is longer than its answer, so it cannot be used for amplification
/// (compare RFC 9000, section 8.1).
#[derive(Clone, Copy, Debug)]
pub struct Initial {
    pub claims: TokenClaims,
    pub nonce: u64,
    /// The issue time of the session that the client wants to keep, or zero for a new session. In
    /// an [`InitialWithCookie`], the issue time of the cookie.
    pub issued: Time,
}

impl Initial {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(VERSION);
        self.claims.write(out);
        out.extend(self.nonce.to_be_bytes());
        out.extend(self.issued.as_nanos().to_be_bytes());
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        if reader.u8()? != VERSION {
            return Err(DropReason::Malformed);
        }
        Ok(Self {
            claims: TokenClaims::read(reader)?,
            nonce: reader.u64()?,
            issued: reader.time()?,
        })
    }
}

/// Proves that the client recently received a datagram at its address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cookie {
    pub issued: Time,
    /// The [`ObservedAddress`], then the proof.
    pub mac: [u8; TAG_LEN],
}

/// A keyed hash of the address that the server saw an Initial come from. All relays of a pool
/// compute the same value, also after a restart, so the client can tell when its address changes.
pub type ObservedAddress = [u8; TAG_LEN / 2];

impl Cookie {
    pub fn observed_address(&self) -> ObservedAddress {
        std::array::from_fn(|i| self.mac[i])
    }
}

/// The answer to an [`Initial`], or to an [`InitialWithCookie`] that is refused.
#[derive(Clone, Copy, Debug)]
pub enum CookieReply {
    /// Repeat the Initial with this cookie.
    Cookie(Cookie),
    /// Another process holds this end's session.
    Taken,
}

impl CookieReply {
    pub fn write(&self, out: &mut Vec<u8>) {
        if let Self::Cookie(cookie) = self {
            out.extend(cookie.issued.as_nanos().to_be_bytes());
            out.extend(cookie.mac);
        }
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        if reader.is_empty() {
            return Ok(Self::Taken);
        }
        Ok(Self::Cookie(Cookie { issued: reader.time()?, mac: reader.array()? }))
    }
}

/// The fields that follow an [`Initial`] when it is repeated with a cookie.
#[derive(Clone, Copy, Debug)]
pub struct InitialWithCookie {
    pub cookie_mac: [u8; TAG_LEN],
    /// Random id of the client's process. It tells apart two processes that hold the same token.
    pub instance: u64,
    pub report: HopReport,
}

impl InitialWithCookie {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.cookie_mac);
        out.extend(self.instance.to_be_bytes());
        self.report.write(out);
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (cookie_mac, instance) = (reader.array()?, reader.u64()?);
        Ok(Self { cookie_mac, instance, report: HopReport::read(reader)? })
    }
}

/// The client's Status packet, sent ten times a second. It is all that a relay knows about a
/// connection.
#[derive(Clone, Copy, Debug)]
pub struct HopReport {
    pub generation: u32,
    /// This end hears the other end. It then outranks a rival of the same generation that does not.
    pub hears_peer: bool,
    /// The initiator wants to migrate to this relay, and asks it to reserve capacity.
    pub migrating: bool,
    pub rate: Rate,
    pub mtu: u16,
    /// How long a packet from this end may wait at the relay and still be useful.
    pub horizon: TimeDelta,
    /// Packet loss rate from the relay to this end, from 0 to 1.
    pub loss: f64,
    /// The time between this end's ticks, which is longer while it is idle.
    pub tick: TimeDelta,
    /// The streams of this end that the relay should recode. Unused entries come last.
    pub recoding: [Option<RecodingRequest>; MAX_RECODED_STREAMS],
}

/// The most streams of one end that a relay recodes.
pub const MAX_RECODED_STREAMS: usize = 4;

/// Asks a relay to recode one stream.
#[derive(Clone, Copy, Debug)]
pub struct RecodingRequest {
    /// The stream's byte in data packets.
    pub stream: u8,
    /// Recoded packets that are wanted for each packet lost on the next hop.
    pub ratio: u8,
    /// How long after its arrival at the relay a symbol is still worth recoding.
    pub horizon: TimeDelta,
}

impl HopReport {
    /// Orders processes that compete for one session. The higher rank wins.
    pub fn rank(&self) -> (u32, bool) {
        (self.generation, self.hears_peer)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.generation.to_be_bytes());
        out.push(flags([self.hears_peer, self.migrating]));
        out.extend(self.rate.0.to_be_bytes());
        out.extend(self.mtu.to_be_bytes());
        out.extend(duration_bytes(self.horizon));
        out.extend(((self.loss * f64::from(u16::MAX)) as u16).to_be_bytes());
        out.extend((self.tick.as_micros().div_ceil(1_000) as u16).to_be_bytes());
        for request in self.recoding.iter().flatten() {
            out.extend([request.stream, request.ratio]);
            out.extend(duration_bytes(request.horizon));
        }
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (generation, [hears_peer, migrating]) = (reader.u32()?, reader.flags()?);
        let mut report = Self {
            generation,
            hears_peer,
            migrating,
            rate: Rate(reader.u64()?),
            mtu: reader.u16()?,
            horizon: reader.duration()?,
            loss: f64::from(reader.u16()?) / f64::from(u16::MAX),
            tick: TimeDelta::from_millis(reader.u16()?.into()),
            recoding: Default::default(),
        };
        for request in &mut report.recoding {
            if !reader.is_empty() {
                let (stream, ratio, horizon) = (reader.u8()?, reader.u8()?, reader.duration()?);
                *request = Some(RecodingRequest { stream, ratio, horizon });
            }
        }
        Ok(report)
    }
}

/// The server's Status packet, which answers a [`HopReport`]. It only guides the choice of relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStatus {
    /// The other end also has a session at this relay.
    pub peer_present: bool,
    /// The relay is full or draining, and asks this connection to use another relay.
    pub refusing: bool,
    /// The relay has admitted the connection, and will forward it.
    pub carrying: bool,
    /// The other end seeks this one, or a new process has come for either. An idle end should wake up.
    pub wake: bool,
}

impl RelayStatus {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(flags([self.peer_present, self.refusing, self.carrying, self.wake]));
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let [peer_present, refusing, carrying, wake] = reader.flags()?;
        Ok(Self { peer_present, refusing, carrying, wake })
    }
}

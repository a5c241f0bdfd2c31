//! The messages that cross one hop: between an end and its relay, or the end that listens.

use super::{Reader, flags, span_bytes};
use crate::crypto::TAG_LEN;
use crate::{DropReason, PathConfig, Rate, StreamConfig, Time, TimeDelta, TokenClaims};

/// Travels in every knock, and is part of every key.
const VERSION: u8 = 1;

/// Asks for a [`Cookie`]. It is longer than its answer, so it cannot amplify.
#[derive(Clone, Copy, Debug)]
pub struct Initial {
    pub terms: TokenClaims,
    pub nonce: u64,
    /// When the session that the caller has was issued, or zero if it wants a new one.
    pub session: Time,
}

impl Initial {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(VERSION);
        self.terms.write(out);
        out.extend(self.nonce.to_be_bytes());
        out.extend(self.session.as_nanos().to_be_bytes());
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        if reader.u8()? != VERSION {
            return Err(DropReason::Malformed);
        }
        Ok(Self {
            terms: TokenClaims::read(reader)?,
            nonce: reader.u64()?,
            session: reader.time()?,
        })
    }
}

/// Proves that its bearer lately received a datagram at its address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cookie {
    pub issued: Time,
    /// The [`ObservedAddress`], then the proof.
    pub mac: [u8; TAG_LEN],
}

/// Stands for the address that a door saw a call come from. It is the same at any door of the pool,
/// and after a restart.
pub type ObservedAddress = [u8; TAG_LEN / 2];

impl Cookie {
    pub fn whereabouts(&self) -> ObservedAddress {
        std::array::from_fn(|i| self.mac[i])
    }
}

/// The answer to a [`Initial`], or to a [`InitialWithCookie`] that is refused.
#[derive(Clone, Copy, Debug)]
pub enum CookieReply {
    /// Join with this.
    Cookie(Cookie),
    /// Another end holds the seat.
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

/// What follows a repeat of the [`Initial`], whose `session` is now the cookie's time of issue.
#[derive(Clone, Copy, Debug)]
pub struct InitialWithCookie {
    pub cookie_mac: [u8; TAG_LEN],
    /// Drawn when the end starts, so that a second process with the same pass can be told apart.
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

/// All that a relay knows of a stream: what each end tells it, ten times a second.
#[derive(Clone, Copy, Debug)]
pub struct HopReport {
    pub generation: u32,
    /// This end hears the other, so it outranks a rival of its generation that does not.
    pub in_touch: bool,
    /// A sender would like to move here, and asks for room to be kept.
    pub moving_in: bool,
    pub rate: Rate,
    pub mtu: u16,
    /// How long a datagram from this end may wait at the relay and still be of use.
    pub horizon: TimeDelta,
    /// The share lost from the relay to this end.
    pub loss: f64,
    /// The recoded datagrams that a sender wants for each that the receiver's hop loses.
    pub recoding_ratio: u8,
}

impl HopReport {
    /// What an end can say from its configuration alone.
    pub fn new(stream: &StreamConfig, path: &PathConfig, in_touch: bool) -> Self {
        let (generation, horizon) = (stream.generation, stream.deadline);
        Self {
            generation,
            in_touch,
            moving_in: false,
            rate: path.rate,
            mtu: path.mtu,
            horizon,
            loss: 0.0,
            recoding_ratio: 0,
        }
    }

    pub fn rank(&self) -> (u32, bool) {
        (self.generation, self.in_touch)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.generation.to_be_bytes());
        out.push(flags([self.in_touch, self.moving_in]));
        out.extend(self.rate.0.to_be_bytes());
        out.extend(self.mtu.to_be_bytes());
        out.extend(span_bytes(self.horizon));
        out.extend(((self.loss * f64::from(u16::MAX)) as u16).to_be_bytes());
        out.push(self.recoding_ratio);
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (generation, [in_touch, moving_in]) = (reader.u32()?, reader.flags()?);
        Ok(Self {
            generation,
            in_touch,
            moving_in,
            rate: Rate(reader.u64()?),
            mtu: reader.u16()?,
            horizon: reader.span()?,
            loss: f64::from(reader.u16()?) / f64::from(u16::MAX),
            recoding_ratio: reader.u8()?,
        })
    }
}

/// A relay's answer to a [`HopReport`]. It only guides the choice of relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStatus {
    /// The other end has joined too.
    pub peer_present: bool,
    /// The relay is full or draining, and would have this stream go elsewhere.
    pub refusing: bool,
    /// It counts the stream as its own, so it will forward it.
    pub carrying: bool,
}

impl RelayStatus {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(flags([self.peer_present, self.refusing, self.carrying]));
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let [peer_present, refusing, carrying] = reader.flags()?;
        Ok(Self { peer_present, refusing, carrying })
    }
}

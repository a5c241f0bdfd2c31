//! The messages of the end-to-end handshake. The parsers take a body without its outer MAC.
//!
//! ```text
//! Initiation  generation:4  current session:8  noise( e, es, ss, Offer )  mac:16
//! Response    initiation id:8  generation:4  noise( e, ee, se, Offer )  mac:16
//! Busy        initiation id:8  generation:4                             mac:16
//! ```

use super::packet::SessionId;
use super::{Reader, duration_bytes, write_field};
use crate::{DropReason, Rate, TimeDelta};

/// The types of an offer's fields.
const CLOCK_ERROR: u8 = 1;
const PATH: u8 = 2;

/// A handshake initiation. It may be a replay of an old one.
pub struct Initiation<'a> {
    pub generation: u32,
    /// The initiator's session, or zero.
    pub current: SessionId,
    /// The first bytes of the ephemeral key, which are the same in every retransmission.
    pub id: [u8; 8],
    /// The generation and session as they were sent, for the Noise prologue.
    pub head: &'a [u8],
    /// The Noise message.
    pub message: &'a [u8],
}

impl<'a> Initiation<'a> {
    /// Length of the generation and the current session.
    pub const HEAD_LEN: usize = 12;

    /// The fields before the Noise message.
    pub fn head_bytes(generation: u32, current: Option<SessionId>) -> Vec<u8> {
        let current = current.map_or(0, |session| session.0);
        [&generation.to_be_bytes()[..], &current.to_be_bytes()].concat()
    }

    pub fn parse(signed: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(signed);
        let (generation, current) = (reader.u32()?, SessionId(reader.u64()?));
        let message = reader.rest();
        let id = Reader::new(message).array()?;
        Ok(Self { generation, current, id, head: &signed[..Self::HEAD_LEN], message })
    }
}

/// A handshake response, or a Busy reply.
pub struct Response<'a> {
    /// The id of the initiation that it answers.
    pub id: [u8; 8],
    /// The responder's generation.
    pub generation: u32,
    /// The Noise message. It is empty in a Busy reply.
    pub message: &'a [u8],
}

impl<'a> Response<'a> {
    /// The fields before the Noise message.
    pub fn head_bytes(id: [u8; 8], generation: u32) -> Vec<u8> {
        [&id[..], &generation.to_be_bytes()].concat()
    }

    pub fn parse(signed: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(signed);
        Ok(Self { id: reader.array()?, generation: reader.u32()?, message: reader.rest() })
    }
}

/// One end's transport parameters or, after negotiation, the values that both ends use.
#[derive(Clone, Debug)]
pub struct Offer {
    /// The claimed error of the wall clock. After negotiation, the sum of both ends' claims.
    pub clock_error: Option<TimeDelta>,
    pub paths: Vec<PathOffer>,
}

/// One path's part of an [`Offer`].
#[derive(Clone, Copy, Debug)]
pub struct PathOffer {
    pub rate: Rate,
    pub mtu: u16,
}

impl Offer {
    pub fn bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        if let Some(error) = self.clock_error {
            // Round up, so that encoding never makes the claim stronger.
            let error = duration_bytes(error + TimeDelta::from_nanos(999));
            write_field(CLOCK_ERROR, &mut out, |out| out.extend(error));
        }
        for PathOffer { rate, mtu } in &self.paths {
            write_field(PATH, &mut out, |out| {
                out.extend(rate.0.to_be_bytes());
                out.extend(mtu.to_be_bytes());
            });
        }
        out
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, DropReason> {
        let (mut reader, mut offer) =
            (Reader::new(bytes), Self { clock_error: None, paths: Vec::new() });
        while let Some((kind, mut value)) = reader.field()? {
            match kind {
                CLOCK_ERROR => offer.clock_error = Some(value.duration()?),
                PATH => offer.paths.push(PathOffer { rate: Rate(value.u64()?), mtu: value.u16()? }),
                _ => {}
            }
        }
        Ok(offer)
    }
}

//! The packets of the path layer. Each is the body of a hop packet.
//!
//! ```text
//! Control  epoch:2  packet number:8  sealed( heartbeat or report )  tag:16
//! Source   epoch:2  packet number:2  symbol number:4  symbol        tag:8
//! Repair   epoch:2  packet number:2  equation                       tag:8
//! Recoded  epoch:2                   equation
//! ```

use hawser_codec::expand;

use super::{Reader, split_tag};
use crate::crypto::SHORT_TAG_LEN;
use crate::{DropReason, Epoch};

/// Bytes that the path layer adds to a source's number and symbol, or to a repair's equation.
pub const DATA_OVERHEAD: usize = 4 + SHORT_TAG_LEN;

/// The low two bytes of an epoch. A relay uses it to keep epochs apart, and an end to select keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochTag(pub [u8; 2]);

impl EpochTag {
    pub fn of(epoch: Epoch) -> Self {
        Self((epoch.0 as u16).to_be_bytes())
    }

    /// Splits a body into its epoch tag and the rest.
    pub fn split(body: &[u8]) -> Result<(Self, &[u8]), DropReason> {
        body.split_first_chunk().map(|(tag, rest)| (Self(*tag), rest)).ok_or(DropReason::Malformed)
    }
}

/// A control packet, parsed but not decrypted.
pub struct ControlPacket<'a> {
    pub epoch: EpochTag,
    pub packet_number: u64,
    /// The encrypted frame and its tag.
    pub sealed: &'a [u8],
}

impl<'a> ControlPacket<'a> {
    pub fn parse(body: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(body);
        let (epoch, packet_number) = (EpochTag(reader.array()?), reader.u62()?);
        Ok(Self { epoch, packet_number, sealed: reader.rest() })
    }
}

/// A source or repair packet, parsed but not authenticated. This is all that a relay can see.
pub struct DataPacket<'a> {
    pub epoch: EpochTag,
    /// The low 16 bits.
    pub packet_number: u16,
    pub content: &'a [u8],
}

impl<'a> DataPacket<'a> {
    pub fn parse(body: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(split_tag::<SHORT_TAG_LEN>(body)?.0);
        Ok(Self {
            epoch: EpochTag(reader.array()?),
            packet_number: reader.u16()?,
            content: reader.rest(),
        })
    }
}

/// Splits a source packet's content into the symbol number, expanded near `near`, and the symbol.
pub fn split_source(content: &[u8], near: u64) -> Result<(u64, &[u8]), DropReason> {
    let mut reader = Reader::new(content);
    Ok((expand(reader.u32()?.into(), 32, near), reader.rest()))
}

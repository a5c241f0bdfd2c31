//! The claims of a token, as they are sent in an Initial and stored in a token's text.

use super::Reader;
use crate::{ConnectionId, DropReason, Rate, Role};

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenClaims {
    /// The connection that the token is valid for.
    pub connection: ConnectionId,
    /// The end that may use it.
    pub role: Role,
    /// The highest rate that a relay accepts from that end, or sends to it.
    pub rate: Rate,
    /// The expiry time, in seconds since 1970.
    pub expires: u64,
}

impl TokenClaims {
    pub(crate) const LEN: usize = 21;

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.connection.0.to_be_bytes());
        out.push((self.role == Role::Responder).into());
        out.extend(self.rate.0.to_be_bytes());
        out.extend(self.expires.to_be_bytes());
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        Ok(Self {
            connection: ConnectionId(reader.u32()?),
            role: if reader.flag()? { Role::Responder } else { Role::Initiator },
            rate: Rate(reader.u64()?),
            expires: reader.u64()?,
        })
    }
}

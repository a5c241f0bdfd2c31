//! The claims of a token, as they are sent in an Initial and stored in a token's text.

use super::Reader;
use crate::{ConnectionId, Console, DropReason, Rate, Role};

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TokenClaims {
    /// The connection that the token is valid for.
    pub connection: ConnectionId,
    /// The end that may use it.
    pub role: Role,
    /// Which of the connection's initiators that is. It is 0 for the responder.
    pub console: Console,
    /// The highest rate that a relay accepts from that end, or sends to it.
    pub rate: Rate,
    /// The expiry time, in seconds since 1970.
    pub expires: u64,
}

impl TokenClaims {
    #[doc(hidden)]
    pub const LEN: usize = 21;

    /// The claims of the responder, or of the first initiator.
    pub fn new(connection: ConnectionId, role: Role, rate: Rate, expires: u64) -> Self {
        Self { connection, role, console: Console::default(), rate, expires }
    }

    /// The seconds from midnight UTC to its expiry. A fleet's tokens expire at midnight, so each that replaces a revoked
    /// one lasts a second longer, and a relay can tell them apart whatever their days.
    pub fn version(&self) -> u32 {
        (self.expires % 86_400) as u32
    }

    #[doc(hidden)]
    pub fn bytes(&self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        bytes[..4].copy_from_slice(&self.connection.0.to_be_bytes());
        bytes[4] = self.console.number() << 1 | u8::from(self.role == Role::Responder);
        bytes[5..13].copy_from_slice(&self.rate.0.to_be_bytes());
        bytes[13..].copy_from_slice(&self.expires.to_be_bytes());
        bytes
    }

    #[doc(hidden)]
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (connection, holder) = (ConnectionId(reader.u32()?), reader.u8()?);
        let (role, console) = match holder {
            1 => (Role::Responder, Console::default()),
            _ if holder % 2 == 0 => {
                (Role::Initiator, Console::new(holder / 2).ok_or(DropReason::Malformed)?)
            }
            _ => return Err(DropReason::Malformed),
        };
        Ok(Self { connection, role, console, rate: Rate(reader.u64()?), expires: reader.u64()? })
    }
}

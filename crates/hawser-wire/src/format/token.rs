//! The claims of a token, as they are sent in an Initial and stored in a token's text.

use arrayvec::ArrayVec;

use super::Reader;
use crate::{ConnectionId, Console, DropReason, Rate, Role};

/// In the holder's byte: the claims are a parent's, and those of a drive follow.
const FOR_DRIVE: u8 = 0x80;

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
    /// Present if the token is [derived](crate::Token::for_drive) from another, for a direct drive.
    pub drive: Option<DriveClaims>,
}

/// What a drive's token has beside the usual claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DriveClaims {
    grant: u64,
    /// The crane's own token has none.
    desk: Option<DeskClaim>,
    /// The parent's connection, console and expiry. Its role and its rate are this token's.
    parent: (ConnectionId, Console, u64),
}

/// The desk that a host gives a drive's token to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DeskClaim {
    /// The desk's connection to that host. To revoke it ends the token too.
    pub connection: ConnectionId,
    /// The [version](TokenClaims::version) that this connection's tokens have, or would have.
    pub version: u32,
    /// By the host's wall clock, in milliseconds since 1970. Of two rivals, a relay prefers the later.
    pub issued_ms: u64,
}

impl DeskClaim {
    /// The seconds for which a desk's token lasts. All hosts may be dead for a shift, or have a wrong time zone.
    pub const LIFETIME: u64 = 48 * 3_600;
}

impl TokenClaims {
    #[doc(hidden)]
    pub const LEN: usize = 21;
    /// That of a desk's claims.
    #[doc(hidden)]
    pub const MAX_LEN: usize = Self::LEN + 24;

    /// The claims of the responder, or of the first initiator.
    pub fn new(connection: ConnectionId, role: Role, rate: Rate, expires: u64) -> Self {
        Self { connection, role, console: Console::default(), rate, expires, drive: None }
    }

    /// There are none for an id that has no drives, or unless exactly an initiator names a desk.
    pub(crate) fn for_drive(self, grant: u64, desk: Option<DeskClaim>) -> Option<Self> {
        let is_named = desk.is_some() == (self.role == Role::Initiator);
        let until = desk.map_or(u64::MAX, |it| it.issued_ms / 1_000 + DeskClaim::LIFETIME);
        let parent = (self.connection, self.console, self.expires);
        Some(Self {
            connection: self.connection.drive(grant).filter(|_| is_named)?,
            console: Console::FIRST,
            expires: self.expires.min(until),
            drive: Some(DriveClaims { grant, desk, parent }),
            ..self
        })
    }

    /// Those of the token that a pool has issued: this one, or the one that it is derived from.
    pub fn issued(self) -> Self {
        let Some(DriveClaims { parent: (connection, console, expires), .. }) = self.drive else {
            return self;
        };
        Self { connection, console, expires, drive: None, ..self }
    }

    /// The desk that a drive's token is for.
    pub fn desk(&self) -> Option<DeskClaim> {
        self.drive?.desk
    }

    /// The seconds from midnight UTC to its expiry. A fleet's tokens expire at midnight, so each that replaces a revoked
    /// one lasts a second longer, and a relay can tell them apart whatever their days.
    pub fn version(&self) -> u32 {
        (self.issued().expires % 86_400) as u32
    }

    #[doc(hidden)]
    pub fn bytes(&self) -> ArrayVec<u8, { Self::MAX_LEN }> {
        let Self { connection, role, console, rate, expires, .. } = self.issued();
        let holder = console.number() << 1 | u8::from(role == Role::Responder);
        let mut bytes = ArrayVec::from_iter(connection.0.to_be_bytes());
        bytes.push(holder | self.drive.map_or(0, |_| FOR_DRIVE));
        let words = [rate.0, expires].into_iter().chain(self.drive.map(|it| it.grant));
        bytes.extend(words.flat_map(u64::to_be_bytes));
        if let Some(DeskClaim { connection, version, issued_ms }) = self.desk() {
            bytes.extend([connection.0, version].into_iter().flat_map(u32::to_be_bytes));
            bytes.extend(issued_ms.to_be_bytes());
        }
        bytes
    }

    #[doc(hidden)]
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let (connection, holder) = (ConnectionId(reader.u32()?), reader.u8()?);
        let (role, console) = match holder & !FOR_DRIVE {
            1 => (Role::Responder, Console::default()),
            it if it % 2 == 0 => {
                (Role::Initiator, Console::new(it / 2).ok_or(DropReason::Malformed)?)
            }
            _ => return Err(DropReason::Malformed),
        };
        let issued =
            Self { console, ..Self::new(connection, role, Rate(reader.u64()?), reader.u64()?) };
        if holder & FOR_DRIVE == 0 {
            return Ok(issued);
        }
        let grant = reader.u64()?;
        let desk = (role == Role::Initiator).then(|| DeskClaim::read(reader)).transpose()?;
        issued.for_drive(grant, desk).ok_or(DropReason::Malformed)
    }
}

impl DeskClaim {
    fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        let connection = ConnectionId(reader.u32()?);
        Ok(Self { connection, version: reader.u32()?, issued_ms: reader.u64()? })
    }
}

//! What operators are told about a first hop.

/// Why a path does not work, as far as one end can tell. The variants are ordered along the path,
/// starting at this end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// The path's pool has no relays.
    NoAddress,
    /// No relay answers. A relay that rejects the token does not answer either.
    NoRelay,
    /// The path has no relay, and the other end does not answer. An end with the wrong keys does
    /// not answer either.
    NoContact,
    /// The relay or the other end has another version of the protocol.
    WrongVersion,
    /// Every relay that answers is full or draining.
    NoRoom,
    /// A relay answers, but the other end is not attached there for this connection and path.
    NoPeer,
    /// Another process holds this end's attachment.
    Taken,
    /// Initiator: the peer is present, but does not answer the handshake.
    NoHandshake,
    /// Responder: handshake initiations arrive, but do not match the configured keys.
    BadHandshake,
    /// The path's one-way delay, by the receiver's clock bound, uses up the whole deadline.
    TooSlow,
    /// Initiator: the peer that answers has a lower generation than one that had the connection.
    OldGeneration,
    /// The crane does not know who is in control. See `Alarm::ControllerUnknown`.
    ControllerUnknown,
    /// The configured MTU is above what the path passes. See `SendPathStats::mtu`.
    MtuTooHigh,
    /// The peer is heard on this path, but reports that nothing of this end's arrives on it.
    OneWay,
}

impl Obstacle {
    /// A fixed name for programs to match on.
    pub fn name(self) -> &'static str {
        match self {
            Self::NoAddress => "no_address",
            Self::NoRelay => "no_relay",
            Self::NoContact => "no_contact",
            Self::WrongVersion => "wrong_version",
            Self::NoRoom => "no_room",
            Self::NoPeer => "no_peer",
            Self::Taken => "taken",
            Self::NoHandshake => "no_handshake",
            Self::BadHandshake => "bad_handshake",
            Self::OneWay => "one_way",
            Self::TooSlow => "too_slow",
            Self::OldGeneration => "old_generation",
            Self::ControllerUnknown => "controller_unknown",
            Self::MtuTooHigh => "mtu_too_high",
        }
    }
}

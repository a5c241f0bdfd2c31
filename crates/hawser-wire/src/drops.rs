//! The reasons why input is dropped, and their counters.

/// Why a datagram was dropped. The driver counts these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum DropReason {
    /// It is not in the wire format.
    #[error("malformed")]
    Malformed,
    /// Its connection, path or hop session is unknown here.
    #[error("unknown_connection")]
    UnknownConnection,
    /// Its hop tag is wrong. So is that of a replay from an earlier hop session.
    #[error("forged")]
    Forged,
    /// It was seen before.
    #[error("replayed")]
    Replayed,
    /// Its hop tag is right, but it fails end-to-end authentication.
    #[error("tampered")]
    Tampered,
    /// It belongs to another session or epoch, or to none.
    #[error("wrong_epoch")]
    WrongEpoch,
    /// It waited too long to be useful.
    #[error("stale")]
    Stale,
    /// It asks for a hop session with a token that is not valid here.
    #[error("wrong_token")]
    WrongToken,
    /// Its token has expired.
    #[error("expired_token")]
    ExpiredToken,
    /// The relay lists the token as revoked.
    #[error("revoked_token")]
    RevokedToken,
    /// Its connection is over its rate.
    #[error("over_rate")]
    OverRate,
    /// It does not fit the next hop's MTU.
    #[error("over_mtu")]
    OverMtu,
    /// The other end has no session at this relay.
    #[error("no_peer")]
    NoPeer,
    /// The relay is full or draining, or another end holds the connection.
    #[error("no_room")]
    NoRoom,
    /// Its connection has used up its share of the thread's time, or it alone would take too long.
    #[error("over_budget")]
    OverBudget,
    /// It is from a node with another version of the protocol.
    #[error("wrong_version")]
    WrongVersion,
    /// The relay is overloaded, and has refused its connection to keep the others whole.
    #[error("overloaded")]
    Overloaded,
}

impl DropReason {
    /// Every reason, in the order of `reason as usize`. `Display` gives the name used in metrics.
    pub const ALL: [Self; 17] = [
        Self::Malformed,
        Self::UnknownConnection,
        Self::Forged,
        Self::Replayed,
        Self::Tampered,
        Self::WrongEpoch,
        Self::Stale,
        Self::WrongToken,
        Self::ExpiredToken,
        Self::RevokedToken,
        Self::OverRate,
        Self::OverMtu,
        Self::NoPeer,
        Self::NoRoom,
        Self::OverBudget,
        Self::WrongVersion,
        Self::Overloaded,
    ];
}

/// The packets that an endpoint or a relay has dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Drops {
    /// Pushed out of a deferred connection's full queue.
    pub overflowed: u64,
    refused: [u64; DropReason::ALL.len()],
}

impl Drops {
    /// Counts a packet as refused if `outcome` is an error.
    pub fn count(&mut self, outcome: Result<(), DropReason>) {
        if let Err(reason) = outcome {
            self.refused[reason as usize] += 1;
        }
    }

    /// How many were refused for each reason.
    pub fn refused(&self) -> impl Iterator<Item = (DropReason, u64)> + use<> {
        DropReason::ALL.into_iter().zip(self.refused)
    }
}

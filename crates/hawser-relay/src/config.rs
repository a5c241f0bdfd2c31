//! The configuration of a relay.

use hawser_wire::{ConnectionId, PoolSecret, Rate};
use rustc_hash::FxHashMap;

/// The configuration of a relay, or of one of its threads.
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// A token issued under any of these is valid. There are two during a rotation of the secret.
    pub secrets: Vec<PoolSecret>,
    /// The tokens that are not valid in spite of that.
    pub revoked: Vec<Revocation>,
    /// Beyond this many connections, new ones are refused.
    pub max_connections: usize,
    /// New connections are refused beyond this sum of the rates in their tokens.
    pub max_rate: Option<Rate>,
    /// The recoding mode.
    pub recode: Recode,
}

impl RelayConfig {
    pub(crate) fn least_versions(&self) -> FxHashMap<ConnectionId, u32> {
        let mut revoked = self.revoked.clone();
        // Of a connection's entries, the strictest comes last.
        revoked.sort_by_key(|it| it.below_version);
        revoked.iter().map(|it| (it.connection, it.below_version)).collect()
    }
}

/// The tokens of one connection, at all its ends, that a relay refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revocation {
    /// The connection.
    pub connection: ConnectionId,
    /// Tokens of this [version](hawser_wire::TokenClaims::version) or a later one are valid.
    pub below_version: u32,
}

/// What a relay adds to the packets that it forwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Recode {
    /// Recoded packets, at a rate that follows the loss on the hop to the receiver.
    #[default]
    Fitted,
    /// Nothing: the relay only forwards.
    // It saves the relay's time for recoding; the gain is not recorded. It is not the default,
    // because behind a thin first hop 106 to 130 messages of 960,000 were then missed, against 0 to
    // 21. Choose it to compare, or if every sender's own hop has room. See
    // journal/decisions/code-variants.md.
    Off,
    /// Replaces each source or repair by a new combination of the last `window` packets. This is
    /// the heaviest load for a relay, and is meant for capacity planning.
    // It gains a stream nothing that was measured. It is off by default, because it takes 2 to 18
    // cores for 500,000 packets a second, and leaves the receiver nothing to check before decoding.
    // It also makes its path seem lossy. Turn it on only to size a relay. See
    // journal/decisions/code-variants.md and journal/bugs/open/T33-recode-all-looks-like-loss.md.
    All {
        /// The number of packets in each combination.
        window: u16,
    },
}

//! The configuration of a path and of a relay.

use std::net::SocketAddr;

use hawser_wire::{ConnectionId, PoolSecret, Rate, Role, TimeDelta, Token};
use rustc_hash::FxHashMap;

/// The configuration of one path at one end.
#[derive(Clone, Debug, PartialEq)]
pub struct PathConfig {
    /// The most that this connection may send on this end's hop.
    pub rate: Rate,
    /// That rate is only a default or a token's limit, so the link may well have far less.
    pub is_rate_assumed: bool,
    /// The MTU of this end's hop, within `MTU_RANGE`.
    pub mtu: u16,
    /// The operator's claim of the minimum one-way delay from initiator to responder. Zero means no
    /// claim.
    // Off by default: `PathEntry::min_delay` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    pub min_delay: TimeDelta,
    /// The same from responder to initiator.
    pub min_delay_back: TimeDelta,
    /// Its bytes cost money, so it carries only what the promise needs. It is enough that one end says so.
    // Off by default: `PathEntry::metered` says why, and when to turn it on. See
    // journal/decisions/metered-paths.md.
    pub metered: bool,
    /// How this end reaches the other.
    pub route: Route,
}

impl PathConfig {
    /// The claimed minimum delay of what the end with this role sends.
    pub fn min_delay_from(&self, role: Role) -> TimeDelta {
        match role {
            Role::Initiator => self.min_delay,
            Role::Responder => self.min_delay_back,
        }
    }
}

/// How one end of a path reaches the other.
#[derive(Clone, Debug, PartialEq)]
pub enum Route {
    /// Through one of a pool of relays.
    Relays {
        /// The pool; both ends list the same relays, in any order.
        pool: Vec<RelayAddress>,
        /// Admits this end of this connection to any relay of the pool.
        token: Token,
    },
    /// With no relay: connect to the other end, which listens at this address.
    Connect(SocketAddr),
    /// With no relay: wait for the other end to connect.
    Listen,
}

/// One relay of a pool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayAddress {
    /// The relay's name. It determines the pool's order, so it must be the same at both ends, even
    /// if the address differs.
    pub name: String,
    /// The address at which this end reaches the relay.
    pub address: SocketAddr,
}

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

//! The configuration of a path.

use std::net::SocketAddr;

use hawser_wire::{Rate, Role, TimeDelta, Token};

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

//! What operators are told about a relay.

use hawser_codec::Work;

/// A relay's counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStats {
    /// Connections that are attached to this relay, active or standby.
    pub connections: usize,
    /// Connections whose initiator is using this relay.
    pub active_connections: usize,
    /// Trunks, each of which carries one or more of those connections on one side.
    pub trunks: usize,
    /// Those in use on which it sends without ECN, because that has not passed its test or is turned off.
    pub trunks_without_ecn: usize,
    /// Whether the relay is asking its connections to migrate.
    pub draining: bool,
    /// Packets forwarded, in both directions.
    pub forwarded: u64,
    /// Sources and repairs that were left out, because the receiver had their symbols.
    pub skipped: u64,
    /// Recoded packets added.
    pub recoded: u64,
    /// Bytes forwarded and added, with IP and UDP headers.
    pub bytes: u64,
    /// The work of recoding.
    pub work: Work,
    /// Packets that were forwarded but not recoded, because their connection was over its work budget.
    pub over_budget: u64,
}

//! A relay's counters.

use std::ops::AddAssign;

use hawser::stats::Datagrams;
use hawser_proto::RelayStats;

/// A relay.
#[derive(Clone, Debug, Default)]
pub struct RelaySnapshot {
    /// The protocol's figures.
    pub protocol: RelayStats,
    /// Its datagrams.
    pub datagrams: Datagrams,
    /// Datagrams that came to one thread and were passed to the one that has their connection.
    pub redirected: u64,
    /// An address to which the last send has failed, and the error number.
    pub send_error: Option<(std::net::SocketAddr, i32)>,
    /// Batches that were forwarded without recoding, because the relay was behind.
    pub shed_batches: u64,
}

impl AddAssign for RelaySnapshot {
    fn add_assign(&mut self, other: Self) {
        self.protocol.connections += other.protocol.connections;
        self.protocol.active_connections += other.protocol.active_connections;
        self.protocol.trunks += other.protocol.trunks;
        self.protocol.trunks_without_ecn += other.protocol.trunks_without_ecn;
        self.protocol.draining |= other.protocol.draining;
        self.protocol.forwarded += other.protocol.forwarded;
        self.protocol.recoded += other.protocol.recoded;
        self.protocol.bytes += other.protocol.bytes;
        self.datagrams += other.datagrams;
        self.redirected += other.redirected;
        self.send_error = self.send_error.or(other.send_error);
        self.protocol.work += other.protocol.work;
        self.protocol.over_budget += other.protocol.over_budget;
        self.shed_batches += other.shed_batches;
    }
}

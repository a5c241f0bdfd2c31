//! From an entry of a peer's `two_way` list to its two streams.
//!
//! Their names end in `.requests` and `.replies`. So an end that has a one-way stream of the entry's
//! name refuses them, and never takes a flow's id for part of a datagram.

use hawser_proto::Redundancy;

use super::error::{ConfigError, Table};
use super::file::{DEFAULT_DEADLINE, TwoWayEntry};
use super::settings::{Direction, GatewaySettings, StreamSettings, TwoWayEnd, plain};

/// A stream's name has at most 64 bytes, with `.requests`.
const LONGEST_NAME: usize = 55;

impl StreamSettings {
    /// The name of the `two_way` entry that it comes from, if it is one of such a pair.
    pub fn two_way_entry(&self) -> Option<&str> {
        self.gateway?.two_way.and(self.name.rsplit_once('.')).map(|(entry, _)| entry)
    }
}

impl TwoWayEntry {
    /// The send stream and the receive stream.
    pub(super) fn streams(&self, peer: &Table) -> Result<[StreamSettings; 2], ConfigError> {
        let table = peer.entry("two_way", &self.name);
        if self.name.len() > LONGEST_NAME {
            return Err(
                table.error("name", format!("too long; use at most {LONGEST_NAME} letters"))
            );
        }
        let (end, address, sends, receives) =
            match (self.listen.map(plain), self.forward_to.map(plain)) {
                (Some(address), None) => (TwoWayEnd::Clients, address, "requests", "replies"),
                (None, Some(address)) if address.port() == 0 || address.ip().is_unspecified() => {
                    let message =
                        "no reply can come from there; give the server's own address and port";
                    return Err(table.error("forward_to", message));
                }
                (None, Some(address)) => (TwoWayEnd::Server, address, "replies", "requests"),
                _ => {
                    let message =
                        "give `listen` at the clients' end, or `forward_to` at the server's";
                    return Err(table.error("listen", message));
                }
            };
        let stream = |suffix, direction| StreamSettings {
            deadline: self.deadline.unwrap_or(DEFAULT_DEADLINE),
            gateway: Some(GatewaySettings {
                address,
                framed: false,
                frame_id: 0,
                two_way: Some(end),
                max_clients: self.max_clients,
            }),
            ..StreamSettings::new(&format!("{}.{suffix}", self.name), direction)
        };
        let send = StreamSettings {
            interface: self.interface.clone(),
            priority: self.priority.unwrap_or_default(),
            redundancy: Redundancy { policy: self.policy, ..Default::default() },
            ..stream(sends, Direction::Send)
        };
        let delivery = self.delivery.unwrap_or_default();
        Ok([send, StreamSettings { delivery, ..stream(receives, Direction::Receive) }])
    }
}

//! An output has one owner at a time.
//!
//! An application knows a stream's events by where they come: under a name, or at a gateway's address. What is
//! closing still gives events there. So whatever takes its place starts only when it has ended, or the
//! application would get two epochs at once.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use hawser_proto::ConnectionId;

use crate::config::{Direction, GatewaySettings, PeerSettings, StreamSettings};

/// The outputs of the peers and the receive streams that are closing.
#[derive(Default)]
pub(super) struct Outputs {
    /// Streams may share a gateway, if their frames tell them apart.
    owners: HashMap<Output, Vec<ConnectionId>>,
    /// The gateway that each closing stream has had, by its peer's name and its own.
    gateways: HashMap<(String, String), GatewaySettings>,
    /// The connections that have let go of theirs.
    ended: HashSet<ConnectionId>,
}

#[derive(PartialEq, Eq, Hash)]
enum Output {
    Connection(ConnectionId),
    Peer(String),
    Stream(String, String),
    /// An application may listen on all of this host's loopback addresses, so those count as one.
    Gateway(Option<IpAddr>, u16),
}

impl Outputs {
    pub fn add_peer(&mut self, peer: &PeerSettings) {
        Output::of_peer(peer).into_iter().for_each(|output| self.add(output, peer.config.id));
        let received = peer.streams.iter().filter(|it| it.direction == Direction::Receive);
        received.for_each(|stream| self.add_stream(peer.config.id, &peer.name, stream));
    }

    pub fn add_stream(&mut self, id: ConnectionId, peer: &str, stream: &StreamSettings) {
        self.add(Output::Stream(peer.to_owned(), stream.name.clone()), id);
        if let Some((output, gateway)) = Output::of_gateway(stream).zip(stream.gateway) {
            self.add(output, id);
            self.gateways.insert((peer.to_owned(), stream.name.clone()), gateway);
        }
    }

    fn add(&mut self, output: Output, owner: ConnectionId) {
        self.owners.entry(output).or_default().push(owner);
    }

    /// All that was closing of this connection has ended.
    pub fn release(&mut self, id: ConnectionId) {
        self.ended.insert(id);
    }

    /// Whether a new peer may start, with all its streams.
    pub fn admits_peer(&self, peer: &PeerSettings) -> bool {
        Output::of_peer(peer).iter().all(|output| self.is_free(output))
            && peer.streams.iter().all(|stream| self.admits_stream(&peer.name, stream))
    }

    /// A stream that keeps its gateway takes only its own place there. It does not wait for the other peers
    /// that share it.
    pub fn admits_stream(&self, peer: &str, stream: &StreamSettings) -> bool {
        let name = (peer.to_owned(), stream.name.clone());
        let is_newcomer = self.gateways.get(&name) != stream.gateway.as_ref();
        let gateway = Output::of_gateway(stream).filter(|_| is_newcomer);
        gateway.iter().chain([&Output::Stream(name.0, name.1)]).all(|output| self.is_free(output))
    }

    fn is_free(&self, output: &Output) -> bool {
        self.owners.get(output).into_iter().flatten().all(|owner| self.ended.contains(owner))
    }
}

impl Output {
    fn of_peer(peer: &PeerSettings) -> [Self; 2] {
        [Self::Connection(peer.config.id), Self::Peer(peer.name.clone())]
    }

    fn of_gateway(stream: &StreamSettings) -> Option<Self> {
        let address = stream.gateway.filter(|_| stream.direction == Direction::Receive)?.address;
        let ip = address.ip().to_canonical();
        let host = (!ip.is_loopback() && !ip.is_unspecified()).then_some(ip);
        Some(Self::Gateway(host, address.port()))
    }
}

//! An output has one owner at a time.
//!
//! An application knows a stream's events by where they come: under a name, or at a gateway's address. What is
//! closing still gives events there. So whatever takes its place starts only when it has ended, or the
//! application would get two epochs at once.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr, UdpSocket};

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
    /// Whether each address that has been asked about is one of this host's.
    is_own: RefCell<HashMap<IpAddr, bool>>,
}

#[derive(PartialEq, Eq, Hash)]
enum Output {
    Connection(ConnectionId),
    Peer(String),
    Stream(String, String),
    /// An application may listen on all of this host's addresses, so those count as one.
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
        if let Some((output, gateway)) = self.gateway_of(stream).zip(stream.gateway) {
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
        let gateway = self.gateway_of(stream).filter(|_| is_newcomer);
        gateway.iter().chain([&Output::Stream(name.0, name.1)]).all(|output| self.is_free(output))
    }

    fn gateway_of(&self, stream: &StreamSettings) -> Option<Output> {
        let address = stream.gateway.filter(|_| stream.direction == Direction::Receive)?.address;
        let ip = address.ip().to_canonical();
        let is_here = *self.is_own.borrow_mut().entry(ip).or_insert_with(|| is_own(address));
        Some(Output::Gateway((!is_here).then_some(ip), address.port()))
    }

    fn is_free(&self, output: &Output) -> bool {
        self.owners.get(output).into_iter().flatten().all(|owner| self.ended.contains(owner))
    }
}

impl Output {
    fn of_peer(peer: &PeerSettings) -> [Self; 2] {
        [Self::Connection(peer.config.id), Self::Peer(peer.name.clone())]
    }
}

fn is_own(mut address: SocketAddr) -> bool {
    address.set_port(0);
    address.ip().to_canonical().is_loopback() || UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn receiving(address: &str, frame_id: u32) -> StreamSettings {
        let (address, framed) = (address.parse().unwrap(), true);
        let gateway =
            Some(GatewaySettings { address, framed, frame_id, two_way: None, max_clients: None });
        StreamSettings { gateway, ..StreamSettings::new("status", Direction::Receive) }
    }

    #[test]
    fn a_stream_waits_for_its_own_predecessor_and_as_a_newcomer_for_all_at_its_gateway() {
        let (mut outputs, shared) = (Outputs::default(), "127.0.0.1:7301");
        outputs.add_stream(ConnectionId(1), "north", &receiving(shared, 1));
        outputs.add_stream(ConnectionId(2), "south", &receiving(shared, 2));
        assert!(!outputs.admits_stream("north", &receiving(shared, 1)));
        outputs.release(ConnectionId(1));
        assert!(outputs.admits_stream("north", &receiving(shared, 1)));
        assert!(!outputs.admits_stream("north", &receiving(shared, 2)));
        assert!(!outputs.admits_stream("east", &receiving("0.0.0.0:7301", 3)));
        assert!(outputs.admits_stream("east", &receiving("127.0.0.1:7302", 3)));
    }
}

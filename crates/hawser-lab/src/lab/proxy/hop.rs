//! One hop of one path, in both directions, with no I/O: the links, and a NAT in front of the end.
//!
//! A hop is one link whichever relay of the pool is used. It belongs to one stream, or, if it is
//! `shared`, to all the streams of a process. The NAT gives each socket a *mapping*, which the relays see as a
//! separate address. Each thread has a socket of its own, and a connection uses two at once while it moves to another thread.

use std::net::SocketAddr;

use super::stats::ProxyStats;
use hawser_sim::histogram::slot;
use hawser_sim::link::{Bottlenecks, Link, LinkId};
use hawser_sim::scenario::{Direction, Hop, Scenario};
use hawser_sim::time::Nanos;

use crate::lab::plan::MOST_ADDRESSES;

/// A relay has carried a stream if it had this share of the hop's bytes. A spare has far less.
const USED_SHARE: f64 = 0.02;

/// The two addresses between which a datagram travels.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// The relay's place in the pool.
    pub relay: u16,
    /// The NAT's number for the end's address.
    pub mapping: u16,
}

/// See the module.
pub struct EmulatedHop {
    /// Its path's place in the scenario.
    pub path: usize,
    /// The direction from the end to the relays.
    pub to_relay: Way,
    /// The other one.
    pub to_end: Way,
    /// The end's addresses.
    pub nat: Nat,
    /// Its stream, unless it is shared.
    stream: Option<usize>,
    /// The bytes that it was offered for and from each relay.
    bytes: Vec<u64>,
}

/// One direction of a hop.
pub struct Way {
    /// The link model.
    pub link: Link<Route>,
    /// No datagram is due sooner than this after it has entered.
    pub least_delay: Nanos,
    last_entry: Nanos,
}

/// The end's addresses, by mapping. When it is full, the oldest mapping goes to the new address.
#[derive(Default)]
pub struct Nat {
    addresses: Vec<SocketAddr>,
    oldest: usize,
}

impl EmulatedHop {
    /// The hop of `streams`, which are several only if it is shared.
    pub fn new(
        scenario: &Scenario,
        streams: &[usize],
        path: usize,
        hop: Hop,
        bottlenecks: &mut Bottlenecks<Route>,
    ) -> Self {
        let (stream, now) = (streams[0], hawser_io::now());
        let [forward, back] = Direction::BOTH.map(|direction| {
            let link =
                Link::new(scenario, LinkId { stream, path, hop, direction }, now, bottlenecks);
            let least_delay = scenario.least_hop_delay(path, hop, direction);
            Way { link: link.shared_by(streams.len()), least_delay, last_entry: now }
        });
        let (to_relay, to_end) = if hop == Hop::Near { (forward, back) } else { (back, forward) };
        let shared = scenario.paths[path].is_shared(hop);
        let nat = Nat::default();
        Self { path, to_relay, to_end, nat, stream: (!shared).then_some(stream), bytes: Vec::new() }
    }

    /// Takes in a datagram that the end sent from `from` at the time `at`.
    pub fn offer_from_end(&mut self, at: Nanos, from: SocketAddr, relay: u16, datagram: &[u8]) {
        *slot(&mut self.bytes, relay.into()) += datagram.len() as u64;
        self.to_relay.offer(at, Route { relay, mapping: self.nat.map(from) }, datagram);
    }

    /// Takes in a datagram that a relay sent at the time `at`.
    pub fn offer_from_relay(&mut self, at: Nanos, route: Route, datagram: &[u8]) {
        *slot(&mut self.bytes, route.relay.into()) += datagram.len() as u64;
        self.to_end.offer(at, route, datagram);
    }

    /// Adds what it was offered.
    pub fn add_to(&self, stats: &mut ProxyStats) {
        stats.wire.add(&self.to_relay.link);
        stats.wire.add(&self.to_end.link);
        let Some(stream) = self.stream else { return };
        let least = self.bytes.iter().sum::<u64>() as f64 * USED_SHARE;
        let used = self.bytes.iter().enumerate().filter(|&(_, &bytes)| bytes as f64 > least);
        let used = used.map(|(relay, _)| (self.path, relay));
        stats.relays_used.entry(stream).or_default().extend(used);
    }
}

impl Way {
    /// A link's time must not go back, and the timestamps of different senders may.
    fn offer(&mut self, at: Nanos, route: Route, datagram: &[u8]) {
        self.last_entry = self.last_entry.max(at);
        self.link.offer(self.last_entry, route, datagram);
    }
}

impl Nat {
    /// The address that has this mapping now.
    pub fn address(&self, mapping: u16) -> Option<SocketAddr> {
        self.addresses.get(usize::from(mapping)).copied()
    }

    fn map(&mut self, address: SocketAddr) -> u16 {
        let known = self.addresses.iter().rposition(|&other| other == address);
        let mapping = known.unwrap_or_else(|| {
            if self.addresses.len() < MOST_ADDRESSES {
                self.addresses.push(address);
                return self.addresses.len() - 1;
            }
            let mapping = self.oldest;
            self.addresses[mapping] = address;
            self.oldest = (mapping + 1) % MOST_ADDRESSES;
            mapping
        });
        mapping as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_sockets_on_a_cranes_own_hop_each_get_their_own_replies() {
        let scenario: Scenario = r#"
            about = "A test."
            seed = 1
            seconds = 1
            deadline_ms = 60
            streams = [{ count = 1, traffic = "steady", pps = 1, bytes = 100 }]
            paths = [{ name = "only", rate_mbit = 1, near = { delay_ms = 1 }, far = { delay_ms = 1 } }]
        "#
        .parse()
        .unwrap();
        let mut nat =
            EmulatedHop::new(&scenario, &[0], 0, Hop::Far, &mut Bottlenecks::default()).nat;
        let sockets = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let mappings = sockets.map(|socket| nat.map(socket));
        assert_eq!(mappings.map(|it| nat.address(it)), sockets.map(Some));
    }
}

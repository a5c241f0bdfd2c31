//! The links of a world, and the routing between them.
//!
//! On each path every end has a hop of its own: an uplink and a downlink. The relays sit where the
//! hops meet. A datagram that leaves an uplink or a relay is routed by its destination address,
//! either to a relay or into an end's downlink.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;

use hawser_proto::{Envelope, Outbox, Received, Time};

use super::history::{Datagram, Tap, wire_len};
use super::sick_relays::SickRelays;
use super::timers::{NEVER, Timers};
use crate::link::{Bottlenecks, Link, LinkId, Wire};
use crate::scenario::{Direction, End, Hop, Scenario};
use crate::time::Nanos;

/// An end's port until its address changes, and the port of a pool's first relay.
const FIRST_PORT: u16 = 7000;
/// The first byte of every address in a world.
const IPV4_PREFIX: u8 = 10;
const IPV6_PREFIX: u128 = 0xfd << 120;

/// A host, by its place among the world's ends or relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Node {
    End(usize),
    Relay(usize),
}

/// What matters of a datagram's IP and UDP headers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Route {
    pub(super) from: SocketAddr,
    pub(super) to: SocketAddr,
    /// It has the ECN mark CE.
    congested: bool,
}

impl Route {
    pub(super) fn new(from: SocketAddr, to: SocketAddr) -> Self {
        Self { from, to, congested: false }
    }

    /// A datagram with these addresses, as a process reads it from the socket with this number.
    pub(super) fn received(self, socket: usize, arrived: Time, bytes: &[u8]) -> Received<'_> {
        let Self { from, congested, .. } = self;
        let envelope = Envelope {
            socket,
            from,
            to: None,
            arrived,
            congested,
            ecn_capable: !congested,
            segment: 0,
        };
        Received { envelope, bytes }
    }

    /// The path that the destination is on.
    pub(super) fn path(self) -> usize {
        last_octets(self.to)[1].into()
    }
}

fn last_octets(address: SocketAddr) -> [u8; 4] {
    match address.ip() {
        IpAddr::V4(ip) => ip.octets(),
        IpAddr::V6(ip) => (ip.to_bits() as u32).to_be_bytes(),
    }
}

/// All links of a world.
pub(super) struct Network {
    paths: Vec<PathLayout>,
    /// End by end, and within an end path by path.
    hops: Vec<EndHop>,
    /// When each link next has work. Link `2n` is the uplink of hop `n`, and `2n + 1` its downlink.
    due: Timers,
    pub(super) relay_addresses: Vec<SocketAddr>,
    pub(super) sick: SickRelays,
    pub(super) tap: Option<Tap>,
}

struct PathLayout {
    ipv6: bool,
    /// The pool's places among the world's relays.
    relays: Range<usize>,
}

/// One end's connection to one path.
struct EndHop {
    address: SocketAddr,
    /// The end listens, so its address is fixed.
    listens: bool,
    /// The uplink and the downlink.
    links: [Link<Route>; 2],
    /// Whether each of them drops everything, whatever the scenario's faults do.
    cut: [bool; 2],
}

const UP: usize = 0;
const DOWN: usize = 1;

impl Network {
    /// A network with the scenario's relays, and no end yet.
    pub(super) fn new(scenario: &Scenario) -> Self {
        let (paths, hops, due, relay_addresses, sick) = Default::default();
        let mut network = Self { paths, hops, due, relay_addresses, sick, tap: None };
        for (path, keys) in scenario.paths.iter().enumerate() {
            let first = network.relay_addresses.len();
            network.paths.push(PathLayout { ipv6: keys.ipv6, relays: first..first + keys.relays });
            let ip = network.ip(path, 0);
            let pool = (FIRST_PORT..).take(keys.relays).map(|port| SocketAddr::new(ip, port));
            network.relay_addresses.extend(pool);
        }
        network
    }

    /// Gives the next end its hops, which are those of `end` of the scenario's stream `stream`.
    pub(super) fn attach(
        &mut self,
        scenario: &Scenario,
        stream: usize,
        end: End,
        bottlenecks: &mut Bottlenecks<Route>,
    ) {
        let host = self.hops.len() / self.paths.len();
        let (hop, directions) = match end {
            End::Sender => (Hop::Near, [Direction::Forward, Direction::Back]),
            End::Receiver => (Hop::Far, [Direction::Back, Direction::Forward]),
        };
        for (path, keys) in scenario.paths.iter().enumerate() {
            let link = |direction| {
                Link::new(scenario, LinkId { stream, path, hop, direction }, 0, bottlenecks)
            };
            let links = directions.map(link);
            let listens = keys.listener() == Some(end);
            self.hops.push(EndHop {
                address: self.first_address(host, path),
                listens,
                links,
                cut: [false; 2],
            });
        }
    }

    /// The address that an end has on a path until it changes.
    pub(super) fn first_address(&self, end: usize, path: usize) -> SocketAddr {
        SocketAddr::new(self.ip(path, end + 1), FIRST_PORT)
    }

    pub(super) fn address(&self, end: usize, path: usize) -> SocketAddr {
        self.hops[self.hop(end, path)].address
    }

    /// The addresses of a path's relays.
    pub(super) fn pool(&self, path: usize) -> &[SocketAddr] {
        &self.relay_addresses[self.paths[path].relays.clone()]
    }

    /// The place among the world's relays of the one that has place `relay` in its pool.
    pub(super) fn relay_index(&self, path: usize, relay: usize) -> usize {
        self.paths[path].relays.start + relay
    }

    /// An address ends with one byte for its path and two for its host. Host 0 has the relays,
    /// which differ in their ports. End `n` is host `n + 1`.
    fn ip(&self, path: usize, host: usize) -> IpAddr {
        let [high, low] = u16::try_from(host).expect("a world has under 2^16 ends").to_be_bytes();
        let v4 = Ipv4Addr::new(IPV4_PREFIX, path as u8, high, low);
        match self.paths[path].ipv6 {
            false => v4.into(),
            true => Ipv6Addr::from_bits(IPV6_PREFIX | u128::from(v4.to_bits())).into(),
        }
    }

    /// The host that has this IP address (or, for a relay, this IP address and port), and its path.
    fn locate(&self, address: SocketAddr) -> Option<(Node, usize)> {
        let [prefix, path, high, low] = last_octets(address);
        let path = usize::from(path);
        let relays = self.paths.get(path).filter(|_| prefix == IPV4_PREFIX)?.relays.clone();
        let node = match usize::from(u16::from_be_bytes([high, low])).checked_sub(1) {
            None => Node::Relay({ relays }.nth(address.port().checked_sub(FIRST_PORT)?.into())?),
            Some(end) if self.hop(end, path) < self.hops.len() => Node::End(end),
            Some(_) => return None,
        };
        Some((node, path))
    }

    pub(super) fn hop(&self, end: usize, path: usize) -> usize {
        end * self.paths.len() + path
    }

    /// Tells the links that the scenario's clock starts at `origin`.
    pub(super) fn start(&mut self, origin: Nanos) {
        for link in 0..self.hops.len() * 2 {
            self.with_link(link, |link| link.start(origin));
        }
    }

    /// Gives an end a new port, unless it listens. What is sent to the old one is lost.
    pub(super) fn change_address(&mut self, end: usize, path: usize) {
        let hop = self.hop(end, path);
        let EndHop { address, listens, .. } = &mut self.hops[hop];
        if !*listens {
            address.set_port(address.port().checked_add(1).unwrap_or(FIRST_PORT));
        }
    }

    /// Cuts or repairs the uplink and the downlink of one end on one path.
    pub(super) fn set_cut(&mut self, end: usize, path: usize, cut: [bool; 2]) {
        let hop = self.hop(end, path);
        self.hops[hop].cut = cut;
    }

    /// Sends what an end has written.
    pub(super) fn send_from_end(&mut self, now: Nanos, end: usize, outbox: &Outbox) {
        for (transmit, datagram) in outbox.iter() {
            self.send_on_hop(now, self.hop(end, transmit.socket), transmit.to, datagram);
        }
    }

    pub(super) fn send_on_hop(&mut self, now: Nanos, hop: usize, to: SocketAddr, datagram: &[u8]) {
        let from = self.hops[hop].address;
        self.tap.iter_mut().for_each(|tap| tap.sent(now, None, from, to, datagram));
        self.offer(2 * hop + UP, now, Route::new(from, to), datagram);
    }

    pub(super) fn send_from_relay(
        &mut self,
        now: Nanos,
        relay: usize,
        to: SocketAddr,
        datagram: &[u8],
    ) {
        let route = Route::new(self.relay_addresses[relay], to);
        self.tap.iter_mut().for_each(|tap| tap.sent(now, Some(relay), route.from, to, datagram));
        if !self.sick.take(now, relay, route, datagram) {
            self.leave_relay(now, route, datagram);
        }
    }

    fn leave_relay(&mut self, now: Nanos, route: Route, datagram: &[u8]) {
        match self.locate(route.to) {
            Some((Node::End(end), path)) => {
                self.offer(2 * self.hop(end, path) + DOWN, now, route, datagram)
            }
            _ => self.drop_stray(route, datagram),
        }
    }

    /// The host that has the datagram's destination address at present.
    pub(super) fn addressee(&mut self, route: Route, datagram: &[u8]) -> Option<Node> {
        let found = self.locate(route.to).filter(|&(node, path)| match node {
            Node::End(end) => self.address(end, path) == route.to,
            Node::Relay(_) => true,
        });
        if found.is_none() {
            self.drop_stray(route, datagram);
        }
        found.map(|(node, _)| node)
    }

    fn drop_stray(&mut self, Route { from, to, .. }: Route, datagram: &[u8]) {
        if let Some(tap) = &mut self.tap {
            tap.strays.push(Datagram { from, to, bytes: datagram.into() });
        }
    }

    pub(super) fn next_due(&self) -> Nanos {
        self.due.first().0.min(self.sick.next_due())
    }

    /// Replaces `arrivals` with what the earliest link delivers by `now`.
    pub(super) fn poll(&mut self, now: Nanos, arrivals: &mut Arrivals) {
        let number = self.due.first().1;
        arrivals.list.clear();
        arrivals.bytes.clear();
        if self.sick.next_due() <= now
            && let Some((route, datagram)) = self.sick.pop()
        {
            return self.leave_relay(now, route, &datagram);
        }
        let mut carried = 0;
        self.with_link(number, |link| {
            link.poll_carried(now, |_, route, datagram| arrivals.push(route, datagram));
            carried = arrivals.list.len();
            link.poll_injected(now, |_, route, datagram| arrivals.push(route, datagram));
        });
        for (index, (node, route, range)) in arrivals.list.iter_mut().enumerate() {
            let datagram = &arrivals.bytes[range.clone()];
            *node = match self.locate(route.to) {
                Some((Node::End(end), path)) if number % 2 == UP => {
                    let downlink = 2 * self.hop(end, path) + DOWN;
                    if index < carried {
                        self.offer(downlink, now, *route, datagram);
                    } else if !self.hops[downlink / 2].cut[DOWN] {
                        self.with_link(downlink, |it| it.offer_injected(now, *route, datagram));
                    }
                    None
                }
                _ => self.addressee(*route, datagram),
            };
        }
    }

    /// What the links were offered.
    pub(super) fn wire(&self) -> Wire {
        let mut wire = Wire::default();
        self.hops.iter().flat_map(|hop| &hop.links).for_each(|link| wire.add(link));
        wire
    }

    fn offer(&mut self, link: usize, now: Nanos, route: Route, datagram: &[u8]) {
        if let Some(tap) = &mut self.tap {
            let (hop, paths) = (link / 2, self.paths.len());
            let longest = tap.longest.entry((hop / paths, hop % paths)).or_default();
            *longest = wire_len(route.to, datagram).max(*longest);
        }
        if !self.hops[link / 2].cut[link % 2] {
            self.with_link(link, |link| {
                let congested = route.congested || link.marks(now);
                link.offer(now, Route { congested, ..route }, datagram);
            });
        }
    }

    /// Changes a link, and then sets its timer.
    fn with_link(&mut self, number: usize, change: impl FnOnce(&mut Link<Route>)) {
        let link = &mut self.hops[number / 2].links[number % 2];
        change(link);
        self.due.set(number, link.next_due().unwrap_or(NEVER));
    }
}

/// The datagrams that have left one link.
#[derive(Debug, Default)]
pub(super) struct Arrivals {
    /// The host that each has reached, if any, its addresses, and its place in `bytes`.
    list: Vec<(Option<Node>, Route, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Arrivals {
    fn push(&mut self, route: Route, datagram: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(datagram);
        self.list.push((None, route, start..self.bytes.len()));
    }

    /// Those that have reached a host.
    pub(super) fn iter(&self) -> impl Iterator<Item = (Node, Route, &[u8])> {
        let list = self.list.iter();
        list.filter_map(|(node, route, range)| Some(((*node)?, *route, &self.bytes[range.clone()])))
    }
}

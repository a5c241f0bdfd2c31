//! One stream's links, and where each datagram goes when it leaves one.

use std::net::SocketAddr;

use hawser_proto::Outbox;

use super::site::{FIRST_PORT, Node, address};
use crate::link::{Bottlenecks, Link, LinkId, Wire};
use crate::scenario::{Direction, End, Hop, Scenario};
use crate::time::Nanos;

/// The ports at both ends of a hop, or of a whole path that has no relay. The dialler is the end
/// that dials out, and the listener a relay, or the receiver where there is none.
#[derive(Clone, Copy, Debug)]
struct Ports {
    dialler: u16,
    listener: u16,
}

/// Who a datagram has reached.
#[derive(Clone, Copy, Debug)]
pub(super) enum Addressee {
    End(End),
    Relay { path: usize, relay: usize },
}

/// A datagram that has reached somebody.
#[derive(Debug)]
pub(super) struct Arrival {
    pub(super) to: Addressee,
    pub(super) from: SocketAddr,
    pub(super) range: std::ops::Range<usize>,
}

/// Datagrams that have left a link, with their bytes.
#[derive(Debug, Default)]
pub(super) struct Arrivals {
    pub(super) list: Vec<Arrival>,
    pub(super) bytes: Vec<u8>,
}

/// Four links for each path.
#[derive(Debug)]
pub(super) struct Network<'a> {
    scenario: &'a Scenario,
    links: Vec<Link<Ports>>,
    /// Each link's next due time, together so that the least is quick to find.
    due: Vec<Nanos>,
    /// Each end's present port on each path.
    ports: Vec<[u16; 2]>,
}

fn place(path: usize, hop: Hop, direction: Direction) -> usize {
    path * 4 + hop as usize * 2 + direction as usize
}

fn link_at(place: usize) -> (usize, Hop, Direction) {
    (place / 4, Hop::BOTH[place / 2 % 2], Direction::BOTH[place % 2])
}

impl<'a> Network<'a> {
    pub(super) fn new(scenario: &'a Scenario, stream: usize) -> Self {
        let count = scenario.paths.len() * 4;
        let mut bottlenecks = Bottlenecks::default();
        let link = |(path, hop, direction)| {
            Link::new(scenario, LinkId { stream, path, hop, direction }, 0, &mut bottlenecks)
        };
        Self {
            scenario,
            links: (0..count).map(link_at).map(link).collect(),
            due: vec![Nanos::MAX; count],
            ports: vec![[FIRST_PORT; 2]; scenario.paths.len()],
        }
    }

    pub(super) fn start(&mut self, origin: Nanos) {
        for place in 0..self.links.len() {
            self.links[place].start(origin);
            self.note_due(place);
        }
    }

    /// Gives an end a new port, unless it listens. What is sent to the old one is lost.
    pub(super) fn change_address(&mut self, path: usize, end: End) {
        if end == End::Sender || self.scenario.paths[path].relays > 0 {
            let port = &mut self.ports[path][end as usize];
            *port = port.checked_add(1).unwrap_or(FIRST_PORT);
        }
    }

    /// Sends, and clears, what an end has written.
    pub(super) fn send_from_end(&mut self, now: Nanos, end: End, outbox: &mut Outbox) {
        for (transmit, datagram) in outbox.iter() {
            let (path, theirs) = (transmit.path, transmit.to.port());
            let ours = self.ports[path][end as usize];
            let (place, listens) = match end {
                End::Sender => (place(path, Hop::Near, Direction::Forward), false),
                End::Receiver => (place(path, Hop::Far, Direction::Back), self.is_direct(path)),
            };
            let (dialler, listener) = if listens { (theirs, ours) } else { (ours, theirs) };
            self.offer(now, place, Ports { dialler, listener }, datagram);
        }
        outbox.clear();
    }

    /// Sends, and clears, what a relay has written.
    pub(super) fn send_from_relay(
        &mut self,
        now: Nanos,
        path: usize,
        relay: usize,
        outbox: &mut Outbox,
    ) {
        let sender = address(self.scenario, path, Node::End(End::Sender), 0).ip();
        for (transmit, datagram) in outbox.iter() {
            let place = match transmit.to.ip() == sender {
                true => place(path, Hop::Near, Direction::Back),
                false => place(path, Hop::Far, Direction::Forward),
            };
            let ports = Ports { dialler: transmit.to.port(), listener: FIRST_PORT + relay as u16 };
            self.offer(now, place, ports, datagram);
        }
        outbox.clear();
    }

    pub(super) fn next_due(&self) -> Nanos {
        self.due.iter().copied().fold(Nanos::MAX, Nanos::min)
    }

    /// Replaces `arrivals` with what one of the links that are due delivers.
    pub(super) fn poll(&mut self, now: Nanos, arrivals: &mut Arrivals) {
        arrivals.list.clear();
        arrivals.bytes.clear();
        let Some(due) = self.due.iter().position(|&due| due <= now) else { return };
        let (path, hop, direction) = link_at(due);
        let (scenario, direct, ours) = (self.scenario, self.is_direct(path), self.ports[path]);
        let (dialling, inbound) = match hop {
            Hop::Near => (End::Sender, direction == Direction::Forward),
            Hop::Far => (End::Receiver, direction == Direction::Back),
        };

        if direct && inbound {
            // The same direction's other hop.
            let onward = due ^ 2;
            let [link, next] = self.links.get_disjoint_mut([due, onward]).expect("two hops");
            link.poll(now, |_, ports, datagram| next.offer(now, ports, datagram));
            self.note_due(onward);
            return self.note_due(due);
        }
        self.links[due].poll(now, |_, Ports { dialler, listener }, datagram| {
            let (to, from, from_port) = match (inbound, direct, dialling) {
                (true, ..) => {
                    let relay = (listener - FIRST_PORT).into();
                    (Addressee::Relay { path, relay }, Node::End(dialling), dialler)
                }
                (_, true, End::Receiver) => {
                    (Addressee::End(dialling), Node::End(End::Sender), dialler)
                }
                _ if dialler != ours[dialling as usize] => return,
                (_, true, _) => (Addressee::End(dialling), Node::End(End::Receiver), listener),
                _ => (Addressee::End(dialling), Node::Relay, listener),
            };
            let start = arrivals.bytes.len();
            arrivals.bytes.extend_from_slice(datagram);
            let (from, range) =
                (address(scenario, path, from, from_port), start..arrivals.bytes.len());
            arrivals.list.push(Arrival { to, from, range });
        });
        self.note_due(due);
    }

    pub(super) fn wire(&self) -> Wire {
        let mut wire = Wire::default();
        self.links.iter().for_each(|link| wire.add(link));
        wire
    }

    fn offer(&mut self, now: Nanos, place: usize, ports: Ports, datagram: &[u8]) {
        self.links[place].offer(now, ports, datagram);
        self.note_due(place);
    }

    fn note_due(&mut self, place: usize) {
        self.due[place] = self.links[place].next_due().unwrap_or(Nanos::MAX);
    }

    fn is_direct(&self, path: usize) -> bool {
        self.scenario.paths[path].relays == 0
    }
}

//! Recognises the datagrams that a host may have kept across a change of control, while it asked for a MAC address.
//!
//! Each host behind the console has a queue of its own, and sends it when it gets its own answer. The tunnel need not have
//! seen the question. So for as long as any such queue can last, what follows each answer is dropped, except in the flows
//! that are known to have no queue.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use etherparse::{IpNumber, LaxNetSlice, icmpv6};
use hawser_io::Layer;
use hawser_proto::{Time, TimeDelta};

use super::segment::slice;

/// The most addresses, and the most flows, that are remembered for one peer.
const MOST: usize = 16_384;
/// A host gives its queue up after this long with no answer: by default 3 s on Linux and in RFC 4861, and this has a margin.
const KEPT_FOR: TimeDelta = TimeDelta::from_secs(5);
/// A host that learns a neighbour's MAC address has sent all that waited for it within this time.
const FLUSHED_WITHIN: TimeDelta = TimeDelta::from_millis(50);

#[derive(Default)]
pub(super) struct Neighbours {
    changed_at: Time,
    /// Until then some host may have a queue from before the change.
    doubt_until: Time,
    /// Until then some host may be sending one.
    flush_until: Time,
    /// Since when each address has been asked for with no answer. A host may be set to ask for longer than is usual.
    unresolved: HashMap<IpAddr, Time>,
    /// The flows that have passed since the change, by their link header and destination. Their hosts have the address.
    resolved: HashSet<(Vec<u8>, IpAddr)>,
}

impl Neighbours {
    pub fn note_change(&mut self, now: Time) {
        (self.changed_at, self.doubt_until) = (now, now + KEPT_FOR);
        self.resolved = HashSet::new();
    }

    /// Judges a frame that goes towards the crane. `net` is its [`slice()`], and the host has sent it after `sent_at`.
    pub fn may_have_waited(&mut self, sent_at: Time, net: &LaxNetSlice<'_>, frame: &[u8]) -> bool {
        if let Some(wanted) = asks_for(net).filter(|_| self.unresolved.len() < MOST) {
            self.unresolved.entry(wanted).or_insert(sent_at);
        }
        if sent_at >= self.doubt_until + FLUSHED_WITHIN {
            return false;
        }
        let Some(flow) = flow_of(net, frame) else { return false };
        if sent_at < self.flush_until {
            return !self.resolved.contains(&flow);
        }
        if sent_at >= self.changed_at && self.resolved.len() < MOST {
            self.resolved.insert(flow);
        }
        false
    }

    /// Takes note of a frame from the crane, which the host has just been given.
    pub fn note_answer(&mut self, now: Time, frame: &[u8]) {
        if now >= self.doubt_until && self.unresolved.is_empty() {
            return;
        }
        for address in slice(Layer::Ethernet, frame).iter().flat_map(announces).flatten() {
            // Other hosts may have asked for as long, and get their answers later.
            if self.unresolved.remove(&address).is_some_and(|it| it < self.changed_at + KEPT_FOR) {
                self.doubt_until = now + KEPT_FOR;
            }
            if now < self.doubt_until {
                self.flush_until = now + FLUSHED_WITHIN;
            }
        }
    }
}

/// There is none for a frame that waits for no MAC address: one for a group, or a part of the search for one.
fn flow_of(net: &LaxNetSlice<'_>, frame: &[u8]) -> Option<(Vec<u8>, IpAddr)> {
    let (header, destination) = match net {
        LaxNetSlice::Ipv4(ip) => (ip.header().slice(), ip.header().destination().into()),
        LaxNetSlice::Ipv6(ip) => (ip.header().slice(), ip.header().destination().into()),
        LaxNetSlice::Arp(_) => return None,
    };
    let link_header = &frame[..header.as_ptr().addr() - frame.as_ptr().addr()];
    (frame[0] & 1 == 0 && discovery(net).is_none()).then(|| (link_header.to_vec(), destination))
}

/// The address that an ARP request or a neighbour solicitation is about.
fn asks_for(net: &LaxNetSlice<'_>) -> Option<IpAddr> {
    match net {
        LaxNetSlice::Arp(arp) if arp.operation() == etherparse::ArpOperation::REQUEST => {
            ipv4(arp.target_protocol_addr())
        }
        _ => discovery_target(net, icmpv6::TYPE_NEIGHBOR_SOLICITATION),
    }
}

/// The addresses for which a host may learn a MAC address from this packet.
fn announces(net: &LaxNetSlice<'_>) -> [Option<IpAddr>; 2] {
    match net {
        LaxNetSlice::Arp(arp) => [ipv4(arp.sender_protocol_addr()), None],
        LaxNetSlice::Ipv6(ip) if discovery(net).is_some() => [
            Some(ip.header().source().into()),
            discovery_target(net, icmpv6::TYPE_NEIGHBOR_ADVERTISEMENT),
        ],
        _ => [None; 2],
    }
}

fn ipv4(bytes: &[u8]) -> Option<IpAddr> {
    <[u8; 4]>::try_from(bytes).ok().map(IpAddr::from)
}

/// The packet's message of neighbour discovery. See RFC 4861, section 4.
fn discovery<'a>(net: &LaxNetSlice<'a>) -> Option<&'a [u8]> {
    let message = net.ip_payload_ref().filter(|it| it.ip_number == IpNumber::IPV6_ICMP)?.payload;
    let kinds = icmpv6::TYPE_ROUTER_SOLICITATION..=icmpv6::TYPE_REDIRECT_MESSAGE;
    kinds.contains(message.first()?).then_some(message)
}

/// See RFC 4861, sections 4.3 and 4.4.
fn discovery_target(net: &LaxNetSlice<'_>, kind: u8) -> Option<IpAddr> {
    let message = discovery(net)?;
    let target = *message.get(8..)?.first_chunk::<16>()?;
    (message[0] == kind).then(|| target.into())
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    const PLC: [u8; 4] = [10, 0, 0, 2];

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    fn arp(operation: u8, sender: [u8; 4], target: [u8; 4]) -> Vec<u8> {
        let head = [8, 6, 0, 1, 8, 0, 6, 4, 0, operation];
        [&[2; 12][..], &head, &[2; 6], &sender, &[0; 6], &target].concat()
    }

    fn datagram(host: u8) -> Vec<u8> {
        let ip = PacketBuilder::ethernet2([host; 6], [2; 6]).ipv4([10, 0, 0, host], PLC, 64);
        let mut frame = Vec::new();
        ip.udp(502, 502).write(&mut frame, b"hoist").unwrap();
        frame
    }

    fn passes(neighbours: &mut Neighbours, millis: u64, frame: &[u8]) -> bool {
        !neighbours.may_have_waited(at(millis), &slice(Layer::Ethernet, frame).unwrap(), frame)
    }

    #[test]
    fn each_hosts_queue_is_dropped_although_no_question_was_seen_and_a_running_flow_goes_on() {
        let (neighbours, answer) = (&mut Neighbours::default(), arp(2, PLC, [0; 4]));
        neighbours.note_change(at(0));
        neighbours.note_answer(at(100), &answer);
        assert_eq!([101, 200].map(|ms| passes(neighbours, ms, &datagram(4))), [false, true]);
        neighbours.note_answer(at(900), &answer);
        assert_eq!([4, 6].map(|host| passes(neighbours, 901, &datagram(host))), [true, false]);
        assert!(passes(neighbours, 902, &arp(1, [0; 4], [10, 0, 0, 3])));
        neighbours.note_answer(at(6_000), &answer);
        assert!(passes(neighbours, 6_001, &datagram(8)));
    }

    #[test]
    fn hosts_that_have_asked_for_longer_than_is_usual_lose_their_queues_too() {
        let neighbours = &mut Neighbours::default();
        assert!(passes(neighbours, 0, &arp(1, [0; 4], PLC)));
        neighbours.note_change(at(10));
        for (host, millis) in [(4, 60_000), (6, 61_000)] {
            neighbours.note_answer(at(millis), &arp(2, PLC, [0; 4]));
            assert!(!passes(neighbours, millis, &datagram(host)));
        }
    }
}

//! Keeps from a crane what was written while its console had no control.
//!
//! The tunnel drops such packets. But a host's kernel keeps what TCP has not had acknowledged, and sends it again after
//! the next take. No segment shows when its bytes were written. So a TCP connection may carry data to the crane only in
//! the *period* of control in which it was opened, and is reset at its first try after that. One that is not known is
//! reset too, so the known ones are kept in a [`Memory`] for the next process.
//!
//! Both ends apply this to the packets that go towards the crane. The crane knows of every change, also while a console
//! is cut off. The console can tell the application at once. See `journal/decisions/writes-without-control.md`.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use etherparse::{IpNumber, LaxNetSlice, icmpv6};
use hawser_io::Layer;
use hawser_proto::{Console, Time, TimeDelta};

use super::memory::Memory;
use super::segment::{Segment, slice};

/// The most connections and neighbours that are remembered for one peer. A connection that is forgotten is reset.
const MOST: usize = 16_384;
/// A connection may repeat its SYN, or after its FIN its last data, for this long.
const LINGER: TimeDelta = TimeDelta::from_secs(120);
/// A host that learns a neighbour's MAC address has sent all that waited for it within this time.
const FLUSHED_WITHIN: TimeDelta = TimeDelta::from_millis(50);

/// So that the memory of a few connections is not written anew for each.
const SPARE_LINES: usize = 64;

/// Guards one peer.
pub(super) struct Guard {
    layer: Layer,
    /// Which console this end is. There is none at the crane.
    own: Option<Console>,
    /// What this end was last told.
    controller: Option<Option<Console>>,
    /// Counts the changes of control.
    period: u64,
    /// This console has given the command to release in this period. The crane may never hear of it.
    has_released: bool,
    changed_at: Time,
    /// Packets that the host has sent before this time may have been written without control.
    stale_until: Time,
    connections: HashMap<[SocketAddr; 2], Connection>,
    /// Those of them that may carry data.
    memory: Memory,
    /// The table is thinned out when it has so many.
    thin_at: usize,
    /// The addresses that ARP or neighbour discovery asks for, each with the period in which that began.
    unresolved: HashMap<IpAddr, u64>,
}

struct Connection {
    /// Its first sequence number, by which a repeated SYN is known.
    first: u32,
    period: u64,
    used_at: Time,
    stage: Stage,
}

/// By what has gone towards the crane. A connection that the crane's side has refused stays at the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Opening,
    Open,
    Closing,
}

pub(super) enum Verdict<'a> {
    Pass,
    Drop,
    Reset(Segment<'a>),
}

impl Guard {
    /// `own` is this end's console, unless it is the crane.
    pub fn new(layer: Layer, own: Option<Console>, mut memory: Memory) -> Self {
        let now = hawser::now();
        let connections =
            memory.read().lines().filter_map(|it| Connection::parse(it, now)).collect();
        Self {
            layer,
            own,
            controller: None,
            period: 0,
            has_released: false,
            changed_at: Time::default(),
            stale_until: Time::default(),
            connections,
            memory,
            thin_at: 0,
            unresolved: HashMap::new(),
        }
    }

    pub fn is_at_crane(&self) -> bool {
        self.own.is_none()
    }

    pub fn has_control(&self) -> bool {
        self.is_at_crane() || self.controller.is_none_or(|it| it == self.own)
    }

    /// Each stream passes the same change on.
    pub fn set_controller(&mut self, now: Time, controller: Option<Console>) {
        let before = self.controller.replace(controller).or(self.own.map(Some));
        if before != Some(controller) {
            self.period += 1;
            (self.changed_at, self.stale_until, self.has_released) = (now, now, false);
            self.memory.clear();
        }
    }

    /// The change of control is told only with the crane's answer, and this process may end before that.
    pub fn note_release(&mut self) {
        self.has_released = true;
        self.memory.clear();
    }

    /// Judges a packet that goes towards the crane. The host has sent it after `sent_at`.
    pub fn judge<'a>(&mut self, sent_at: Time, packet: &'a [u8], keeps_tcp: bool) -> Verdict<'a> {
        let net = slice(self.layer, packet);
        if let Some(segment) = net.as_ref().and_then(|net| Segment::parse(net, packet))
            && !self.admits(sent_at, &segment)
            && !keeps_tcp
        {
            return Verdict::Reset(segment);
        }
        if self.is_at_crane() {
            return Verdict::Pass;
        }
        if let Some(wanted) =
            net.as_ref().and_then(asks_for).filter(|_| self.unresolved.len() < MOST)
        {
            let period = self.period - u64::from(sent_at < self.changed_at);
            self.unresolved.entry(wanted).or_insert(period);
        }
        if sent_at < self.stale_until { Verdict::Drop } else { Verdict::Pass }
    }

    /// Takes note of a packet from the crane. A host also keeps datagrams while it asks for a MAC address, and sends
    /// them when the answer comes.
    pub fn note_answer(&mut self, packet: &[u8]) {
        if self.unresolved.is_empty() {
            return;
        }
        for address in slice(self.layer, packet).iter().flat_map(announces).flatten() {
            if self.unresolved.remove(&address).is_some_and(|period| period != self.period) {
                self.stale_until = hawser::now() + FLUSHED_WITHIN;
            }
        }
    }

    fn admits(&mut self, sent_at: Time, Segment { ends, header, len, .. }: &Segment<'_>) -> bool {
        if header.rst() {
            self.connections.remove(ends);
            return true;
        }
        let first = header.sequence_number();
        let stage = match (header.syn(), header.fin()) {
            (true, _) => Stage::Opening,
            (_, false) => Stage::Open,
            (_, true) => Stage::Closing,
        };
        let is_new = header.syn() && self.connections.get(ends).is_none_or(|it| it.first != first);
        if is_new {
            self.thin_out(sent_at);
            let connection = Connection { first, period: self.period, used_at: sent_at, stage };
            self.connections.insert(*ends, connection);
        }
        let (has_control, has_no_data) = (self.has_control(), *len == 0 && !header.syn());
        let Some(connection) = self.connections.get_mut(ends) else { return has_no_data };
        let has_changed = is_new || stage > connection.stage;
        (connection.used_at, connection.stage) = (sent_at, connection.stage.max(stage));
        let may_write = has_control && connection.period == self.period;
        if may_write && has_changed && !self.has_released {
            self.remember(ends);
        }
        may_write || has_no_data
    }

    /// A later line replaces an earlier one. The file is written anew when most of its lines are of no use.
    fn remember(&mut self, ends: &[SocketAddr; 2]) {
        if self.memory.lines < SPARE_LINES + 4 * self.connections.len() {
            return self.memory.append([self.connections[ends].line(ends)]);
        }
        let present = self.connections.iter().filter(|(_, it)| it.period == self.period);
        self.memory.clear();
        self.memory.append(present.map(|(ends, it)| it.line(ends)));
    }

    fn thin_out(&mut self, now: Time) {
        if self.connections.len() < self.thin_at {
            return;
        }
        let is_over = |it: &Connection| it.stage != Stage::Open || it.period != self.period;
        self.connections.retain(|_, it| !is_over(it) || now - it.used_at < LINGER);
        if self.connections.len() > MOST / 2 {
            let worth = |it: &Connection| (!is_over(it), it.used_at);
            let mut all = Vec::from_iter(self.connections.values().map(worth));
            let surplus = all.len() - MOST / 2;
            let least = *all.select_nth_unstable(surplus - 1).1;
            self.connections.retain(|_, it| worth(it) > least);
        }
        self.thin_at = 2 * self.connections.len();
    }
}

impl Connection {
    fn line(&self, [source, destination]: &[SocketAddr; 2]) -> String {
        format!("{source} {destination} {} {}\n", self.first, self.stage as u8)
    }

    /// It is of a new guard's first period.
    fn parse(line: &str, now: Time) -> Option<([SocketAddr; 2], Self)> {
        let [source, destination, first, stage] = Vec::from_iter(line.split(' '))[..] else {
            return None;
        };
        let stage =
            *[Stage::Opening, Stage::Open, Stage::Closing].get(stage.parse::<usize>().ok()?)?;
        let connection = Self { first: first.parse().ok()?, period: 0, used_at: now, stage };
        Some(([source.parse().ok()?, destination.parse().ok()?], connection))
    }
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
        LaxNetSlice::Ipv6(ip) if ip.payload().ip_number == IpNumber::IPV6_ICMP => [
            Some(ip.header().source().into()),
            discovery_target(net, icmpv6::TYPE_NEIGHBOR_ADVERTISEMENT),
        ],
        _ => [None; 2],
    }
}

fn ipv4(bytes: &[u8]) -> Option<IpAddr> {
    <[u8; 4]>::try_from(bytes).ok().map(IpAddr::from)
}

/// See RFC 4861, sections 4.3 and 4.4.
fn discovery_target(net: &LaxNetSlice<'_>, kind: u8) -> Option<IpAddr> {
    let message = net.ip_payload_ref().filter(|it| it.ip_number == IpNumber::IPV6_ICMP)?.payload;
    let target = *message.get(8..)?.first_chunk::<16>()?;
    (message[0] == kind).then(|| target.into())
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    const NORTH: Option<Console> = Console::new(0);
    const SOUTH: Option<Console> = Console::new(1);

    /// Whether a SYN, or else a segment with this data, passes.
    fn passes(guard: &mut Guard, port: u16, seq: u32, data: Option<&[u8]>) -> bool {
        let (mut packet, ip) = (Vec::new(), PacketBuilder::ipv6([1; 16], [2; 16], 64));
        let tcp = ip.tcp(port, 502, seq, 1_000);
        let tcp = if data.is_some() { tcp.ack(1) } else { tcp.syn() };
        tcp.write(&mut packet, data.unwrap_or_default()).unwrap();
        // A link may add padding, which is no data.
        packet.extend([0; 6]);
        matches!(guard.judge(hawser::now(), &packet, false), Verdict::Pass)
    }

    #[test]
    fn a_connection_carries_data_only_in_the_period_of_its_first_syn() {
        for own in [None, NORTH] {
            let mut guard = Guard::new(Layer::Ip, own, Memory::default());
            assert!(!passes(&mut guard, 9, 1, Some(b"its SYN was not seen")));
            guard.set_controller(Time::default(), NORTH);
            assert!(passes(&mut guard, 1, 100, None));
            guard.set_controller(Time::default(), NORTH);
            assert!(passes(&mut guard, 1, 101, Some(b"hoist")));

            [SOUTH, NORTH].into_iter().for_each(|it| guard.set_controller(Time::default(), it));
            assert!(
                !passes(&mut guard, 1, 106, Some(b"hoist"))
                    && !passes(&mut guard, 9, 1, Some(b"hoist"))
            );
            assert!(!passes(&mut guard, 1, 100, None), "the SYN is repeated");
            assert!(passes(&mut guard, 1, 106, Some(b"")), "a download goes on");
            assert!(passes(&mut guard, 1, 900, None) && passes(&mut guard, 1, 901, Some(b"hoist")));
        }
    }

    #[test]
    fn a_port_scan_does_not_push_out_a_connection_that_is_idle() {
        let mut guard = Guard::new(Layer::Ip, None, Memory::default());
        guard.set_controller(Time::default(), NORTH);
        assert!(passes(&mut guard, 0, 0, None) && passes(&mut guard, 0, 1, Some(b"")));
        assert!((1..=u16::MAX).all(|port| passes(&mut guard, port, 0, None)));
        assert!(passes(&mut guard, 0, 1, Some(b"hoist")));
    }

    #[test]
    fn a_flood_of_connections_is_bounded_and_spares_one_that_is_in_use() {
        let mut guard = Guard::new(Layer::Ip, None, Memory::default());
        guard.set_controller(Time::default(), NORTH);
        for port in 0..=u16::MAX {
            assert!(passes(&mut guard, port, 0, None) && passes(&mut guard, 0, 1, Some(b"hoist")));
            assert!(guard.connections.len() <= MOST);
        }
    }
}

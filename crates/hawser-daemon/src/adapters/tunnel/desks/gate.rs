//! What passes one end of the desks' tunnel.
//!
//! It judges no control. It is told which desk the stream to the crane has, and keeps that desk's flows. Only the desk
//! opens a flow, and all end with their epoch. Both ends apply that, and the crane also translates addresses as a NAT does.

use std::collections::{HashMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use etherparse::IpNumber;
use hawser::config::DeskTunnelSettings;
use hawser_proto::Time;

use super::super::flows::{LINGER, MOST};
use super::super::refusals::Reason;
use super::super::segment::{ECHO, Segment, tcp_reset};
use super::ipv4::{DESTINATION, Packet, SOURCE};
use super::sockets::{Age, Sockets};

const ECHO_REPLY: u8 = 0;
const UNREACHABLE: u8 = 3;
/// The most packets whose later fragments are awaited.
const MOST_FRAGMENTED: usize = 64;

pub(super) struct Gate {
    pub settings: Arc<DeskTunnelSettings>,
    /// The address of the desk in control.
    desk: Option<Ipv4Addr>,
    /// Only a desk has them.
    pub sockets: Option<Sockets>,
    flows: HashMap<FlowKey, Flow>,
    /// The packets whose first fragments have passed, and the addresses that those were given.
    fragmented: VecDeque<(FragmentKey, [Ipv4Addr; 2])>,
}

/// The protocol, the desk's port, and the server as this end's host knows it.
type FlowKey = (IpNumber, u16, SocketAddrV4);
type FragmentKey = (IpNumber, [Ipv4Addr; 2], u16);

struct Flow {
    /// The port of the crane's address that the desk has called.
    called: u16,
    /// The ends and the numbers of a reset for the last segment from this end's host.
    reset: Option<([SocketAddr; 2], [u32; 2])>,
    /// Whether the desk, and whether the server, has closed it.
    is_closed: [bool; 2],
    used_at: Time,
}

/// Whose a packet is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Desk,
    Crane,
}

/// Why a packet does not pass. It is then unchanged.
pub(super) enum Refusal {
    /// It is none of this tunnel's.
    Ignore,
    Drop(Reason),
    /// Its sender is to be told.
    Reset(Reason),
}

impl Gate {
    pub fn new(settings: Arc<DeskTunnelSettings>, side: Side) -> Self {
        let sockets = (side == Side::Desk).then(|| Sockets::new(&settings.device));
        Self { settings, desk: None, sockets, flows: HashMap::new(), fragmented: VecDeque::new() }
    }

    /// That of this end.
    pub fn side(&self) -> Side {
        if self.sockets.is_some() { Side::Desk } else { Side::Crane }
    }

    /// From now on only this desk passes. Call [`end_flows`](Self::end_flows) first.
    pub fn set_desk(&mut self, desk: Option<Ipv4Addr>) {
        self.desk = desk;
    }

    /// Returns a reset for each TCP connection of this end's host. One that the host finds stale draws a segment, which is
    /// then refused with the right one.
    pub fn end_flows(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.fragmented.clear();
        let open = self.flows.drain().filter(|it| it.1.is_closed != [true; 2]);
        open.filter_map(|it| it.1.reset).map(|(ends, numbers)| tcp_reset(ends, numbers))
    }

    /// Lets a packet through, which was sent after `sent_at`. At the crane it gets the addresses that the other side knows.
    pub fn pass(&mut self, from: Side, bytes: &mut [u8], sent_at: Time) -> Result<(), Refusal> {
        let mut packet = Packet::parse(bytes).ok_or(Refusal::Ignore)?;
        let fragment = packet.fragment_of.map(|id| (packet.protocol, packet.addresses, id));
        if !packet.is_first {
            let first = self.fragmented.iter().find(|it| Some(it.0) == fragment);
            let addresses = first.ok_or(Refusal::Ignore)?.1;
            addresses.into_iter().enumerate().for_each(|(end, it)| packet.set_address(end, it));
            return Ok(());
        }
        self.fragmented.retain(|it| Some(it.0) != fragment);
        match from {
            Side::Desk => self.pass_request(&mut packet, sent_at)?,
            Side::Crane => self.pass_answer(&mut packet, sent_at)?,
        }
        if let Some(fragment) = fragment {
            self.fragmented.truncate(MOST_FRAGMENTED - 1);
            self.fragmented.push_front((fragment, packet.addresses));
        }
        Ok(())
    }

    fn pass_request(&mut self, packet: &mut Packet<'_>, sent_at: Time) -> Result<(), Refusal> {
        let [source, destination] = packet.addresses;
        if destination != self.settings.crane {
            return Err(Refusal::Ignore);
        }
        let segment = Segment::parse_plain(packet.bytes()).ok_or(Refusal::Ignore)?;
        let [port, called] = segment.ends.map(|it| it.port());
        let is_syn = segment.tcp.as_ref().map(|(header, _)| header.syn() && !header.ack());
        let is_known = self.flows.contains_key(&(
            segment.protocol,
            port,
            SocketAddrV4::new(destination, called),
        ));
        let age = self.sockets.as_mut().map(|sockets| match segment.protocol {
            IpNumber::UDP if !self.settings.keep_udp.contains(&called) => {
                sockets.follow(&segment, sent_at)
            }
            IpNumber::TCP if is_syn == Some(true) && !is_known => sockets.age_of_call(&segment),
            _ => Age::New,
        });
        match (self.desk, age) {
            (None, _) => return Err(Refusal::Reset(Reason::NoCrane)),
            (Some(desk), _) if desk != source => return Err(Refusal::Drop(Reason::NotOfDesk)),
            (_, Some(Age::Old)) => return Err(Refusal::Reset(Reason::Ended)),
            (_, Some(Age::InDoubt)) => return Err(Refusal::Drop(Reason::Ended)),
            (_, Some(Age::New) | None) => {}
        }
        let Some([_, front]) = packet.ends() else {
            return (packet.icmp_type() == Some(ECHO)).then_some(()).ok_or(Refusal::Ignore);
        };
        let server = match self.side() {
            Side::Desk => front,
            Side::Crane => self.settings.server(called).ok_or(Refusal::Reset(Reason::NoForward))?,
        };
        let key = self.key(packet.protocol, port, server);
        if is_syn.unwrap_or_else(|| !self.flows.contains_key(&key)) {
            self.make_room();
            let flow = Flow { called, reset: None, is_closed: [false; 2], used_at: sent_at };
            self.flows.insert(key, flow);
        }
        self.follow(key, Side::Desk, &segment, sent_at)?.called = called;
        packet.set_end(DESTINATION, server);
        Ok(())
    }

    fn pass_answer(&mut self, packet: &mut Packet<'_>, sent_at: Time) -> Result<(), Refusal> {
        let crane = self.settings.crane;
        if Some(packet.addresses[DESTINATION]) != self.desk {
            return Err(packet.ends().map_or(Refusal::Ignore, |_| Refusal::Reset(Reason::Ended)));
        }
        match (packet.ends(), packet.icmp_type()) {
            (Some([server, desk]), _) => {
                let segment = Segment::parse_plain(packet.bytes()).ok_or(Refusal::Ignore)?;
                let key = self.key(packet.protocol, desk.port(), server);
                let called = self.follow(key, Side::Crane, &segment, sent_at)?.called;
                packet.set_end(SOURCE, SocketAddrV4::new(crane, called));
            }
            (_, Some(ECHO_REPLY)) if packet.addresses[SOURCE] == crane => {}
            (_, Some(UNREACHABLE)) => {
                let translate = |mut quote: Packet<'_>| {
                    let [desk, server] = quote.ends()?;
                    let flow = self.flows.get(&self.key(quote.protocol, desk.port(), server))?;
                    quote.set_end(DESTINATION, SocketAddrV4::new(crane, flow.called));
                    Some(())
                };
                packet.change_quote(translate).ok_or(Refusal::Ignore)?;
                packet.set_address(SOURCE, crane);
            }
            _ => return Err(Refusal::Ignore),
        }
        Ok(())
    }

    /// A UDP server that is called at a loopback address may answer from the device's.
    fn key(&self, protocol: IpNumber, desks_port: u16, mut server: SocketAddrV4) -> FlowKey {
        if server.ip().is_loopback() {
            server.set_ip(self.settings.crane);
        }
        (protocol, desks_port, server)
    }

    fn follow(
        &mut self,
        key: FlowKey,
        from: Side,
        segment: &Segment<'_>,
        at: Time,
    ) -> Result<&mut Flow, Refusal> {
        let is_of_own_host = from == self.side();
        let flow = self.flows.get_mut(&key).ok_or(Refusal::Reset(Reason::Ended))?;
        flow.used_at = flow.used_at.max(at);
        if let Some((header, _)) = &segment.tcp {
            flow.is_closed[from as usize] |= header.fin();
            flow.is_closed = flow.is_closed.map(|it| it || header.rst());
            if is_of_own_host {
                let [source, destination] = segment.ends;
                flow.reset = segment.reset_numbers().map(|it| ([destination, source], it));
            }
        }
        Ok(flow)
    }

    /// Forgets what is over. If that is not enough, the idlest go, and open TCP connections last.
    fn make_room(&mut self) {
        if self.flows.len() < MOST {
            return;
        }
        let now = hawser::now();
        let worth = |key: &FlowKey, it: &Flow| {
            let is_open = key.0 == IpNumber::TCP && it.is_closed == [false; 2];
            (is_open || (key.0 == IpNumber::UDP && now - it.used_at < LINGER), is_open, it.used_at)
        };
        let mut all = Vec::from_iter(self.flows.iter().map(|(key, it)| (worth(key, it), *key)));
        let (least, ..) = all.select_nth_unstable_by_key(MOST / 2, |it| it.0);
        least.iter().for_each(|it| _ = self.flows.remove(&it.1));
    }
}

//! Reads from a packet which flow it belongs to, and writes the packets that end that flow.

use std::net::{IpAddr, SocketAddr};

use etherparse::{
    IpHeaders, IpNumber, Ipv6ExtensionSlice, LaxNetSlice, LaxSlicedPacket, PacketBuilder,
    PacketBuilderStep, TcpHeaderSlice,
};
use hawser_io::Layer;

use super::carrier::{Carried, carry};

const ESP: IpNumber = IpNumber(50);
const L2TP: IpNumber = IpNumber(115);
pub(super) const ECHO: u8 = 8;
const HOP_LIMIT: u8 = 64;
/// The bytes of a packet that an ICMP error quotes. See RFC 1812, section 4.3.2.3.
const QUOTED: usize = 548;
/// The most carriers around one packet that are opened.
const DEEPEST: usize = 4;

/// A TCP segment, or a packet of another protocol that can have sessions.
pub(super) struct Segment<'a> {
    pub protocol: IpNumber,
    /// Its source and its destination. The number of an IPsec, L2TP or PPTP session stands for both ports.
    pub ends: [SocketAddr; 2],
    /// TCP's header, and how many bytes of data follow it.
    pub tcp: Option<(TcpHeaderSlice<'a>, usize)>,
    /// What comes before the IP header.
    link_header: &'a [u8],
    ip_packet: &'a [u8],
    /// The packet that [carries](super::carrier) this one, and that tunnel's own header.
    carrier: Option<(Box<Self>, &'a [u8])>,
}

/// Back to a segment's source, or on to its destination.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Back,
    On,
}

pub(super) fn slice(layer: Layer, packet: &[u8]) -> Option<LaxNetSlice<'_>> {
    match layer {
        Layer::Ip => LaxSlicedPacket::from_ip(packet).ok()?.net,
        Layer::Ethernet => LaxSlicedPacket::from_ethernet(packet).ok()?.net,
    }
}

impl<'a> Segment<'a> {
    /// `net` is the [`slice()`] of `packet`. Of a segment in fragments, the first stands for all. There is none
    /// unless the packet names its flow, so that its sender can begin another.
    pub fn parse(net: &LaxNetSlice<'a>, packet: &'a [u8]) -> Option<Self> {
        let (mut segment, mut bytes) = Self::parse_outermost(net, packet)?;
        for _ in 0..DEEPEST {
            let Some(Carried { header, layer, packet }) =
                Carried::parse(segment.protocol, segment.ends[1].port(), bytes)
            else {
                break;
            };
            let Some(net) = slice(layer, packet) else { break };
            let carrier = Some((Box::new(segment), header));
            (segment, bytes) = Self::parse_outermost(&net, packet)?;
            segment.carrier = carrier;
        }
        ports(segment.protocol, bytes).map(|_| segment)
    }

    /// An IP packet of any protocol, whatever that carries.
    pub fn parse_plain(packet: &'a [u8]) -> Option<Self> {
        Some(Self::parse_outermost(&slice(Layer::Ip, packet)?, packet)?.0)
    }

    /// Also returns what follows the IP header.
    fn parse_outermost(net: &LaxNetSlice<'a>, packet: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (addresses, ip_header, is_first) = match net {
            LaxNetSlice::Ipv4(ip) => {
                let header = ip.header();
                let addresses = [header.source(), header.destination()].map(IpAddr::from);
                (addresses, header.slice(), header.fragments_offset().value() == 0)
            }
            LaxNetSlice::Ipv6(ip) => {
                let (header, mut extensions) = (ip.header(), ip.extensions().clone().into_iter());
                let addresses = [header.source(), header.destination()].map(IpAddr::from);
                let is_later = |it| matches!(it, Ipv6ExtensionSlice::Fragment(it) if it.fragment_offset().value() > 0);
                (addresses, header.slice(), !extensions.any(is_later))
            }
            LaxNetSlice::Arp(_) => return None,
        };
        let payload = net.ip_payload_ref().filter(|_| is_first)?;
        let (protocol, bytes) = (payload.ip_number, payload.payload);
        let [a, b, c, d] = ports(protocol, bytes).unwrap_or_default();
        let tcp = (protocol == IpNumber::TCP).then(|| TcpHeaderSlice::from_slice(bytes));
        let (link_header, ip_packet) =
            packet.split_at(ip_header.as_ptr().addr() - packet.as_ptr().addr());
        let segment = Self {
            protocol,
            ends: [(addresses[0], [a, b]), (addresses[1], [c, d])]
                .map(|(ip, port)| SocketAddr::new(ip, u16::from_be_bytes(port))),
            tcp: tcp.transpose().ok()?.map(|it| (it.clone(), bytes.len() - it.slice().len())),
            link_header,
            ip_packet,
            carrier: None,
        };
        Some((segment, bytes))
    }

    pub fn ip_len(&self) -> usize {
        self.ip_packet.len()
    }

    /// Whether it is plain UDP, from one of these addresses.
    pub fn is_udp_from(&self, addresses: &[IpAddr]) -> bool {
        self.protocol == IpNumber::UDP
            && self.carrier.is_none()
            && addresses.contains(&self.ends[0].ip())
    }

    /// Whether it has Linux's whole hop limit, which a packet that this host has forwarded does not.
    pub fn is_unforwarded(&self) -> bool {
        let hop_limit = if self.ends[0].is_ipv4() { 8 } else { 7 };
        self.ip_packet.get(hop_limit) == Some(&HOP_LIMIT)
    }

    /// If the packet is this host's word that it has no socket for a datagram, returns that datagram.
    pub fn parse_bounce(net: &LaxNetSlice<'a>, packet: &'a [u8]) -> Option<Self> {
        let (error, bytes) = Self::parse_outermost(net, packet)?;
        let (&[kind, code, ..], quote) = bytes.split_first_chunk::<8>()?;
        let is_bounce = matches!(
            (error.protocol, kind, code),
            (IpNumber::ICMP, 3, 3) | (IpNumber::IPV6_ICMP, 1, 4)
        );
        let (datagram, _) = Self::parse_outermost(&slice(Layer::Ip, quote)?, quote)?;
        let is_own = error.is_unforwarded() && datagram.ends[1].ip() == error.ends[0].ip();
        (is_bounce && is_own && datagram.protocol == IpNumber::UDP).then_some(datagram)
    }

    /// A packet that ends the flow at this segment's source: a reset as in RFC 9293, section 3.10.7.1, or else
    /// the ICMP error of a host that has no such socket.
    pub fn reset_for_source(&self) -> Vec<u8> {
        let (mut packet, [destination, source]) = self.start(Way::Back);
        if let Some(numbers) = self.reset_numbers() {
            return self.wrap(append_reset(packet, [destination, source], numbers), Way::Back);
        }
        let ip = ip_header([destination, source]);
        // "Port unreachable", but "protocol unreachable" where that is what IPv4 heeds.
        let error = match (source, self.protocol) {
            (SocketAddr::V6(_), _) => ip.icmpv6_raw(1, 4, [0; 4]).write(&mut packet, self.quote()),
            (_, IpNumber::SCTP) => ip.icmpv4_raw(3, 2, [0; 4]).write(&mut packet, self.quote()),
            _ => ip.icmpv4_raw(3, 3, [0; 4]).write(&mut packet, self.quote()),
        };
        error.expect("a vector takes any bytes");
        self.wrap(packet, Way::Back)
    }

    /// The sequence number and the acknowledgment number of that reset.
    pub fn reset_numbers(&self) -> Option<[u32; 2]> {
        let (header, len) = self.tcp.as_ref()?;
        let len = *len as u32 + u32::from(header.syn()) + u32::from(header.fin());
        Some([header.acknowledgment_number(), header.sequence_number().wrapping_add(len)])
    }

    /// Whether it is no reset or error itself, which two ends could answer for ever.
    pub fn may_be_reset(&self) -> bool {
        let is_error = self.protocol == IpNumber::ICMP && self.ip_packet.get(20) != Some(&ECHO);
        !is_error && self.tcp.as_ref().is_none_or(|it| !it.0.rst())
    }

    /// A reset for its destination, if it is TCP. It goes in the segment's place.
    pub fn reset_for_destination(&self) -> Option<Vec<u8>> {
        let (header, _) = self.tcp.as_ref()?;
        let numbers = [header.sequence_number(), header.acknowledgment_number()];
        let (packet, ends) = self.start(Way::On);
        Some(self.wrap(append_reset(packet, ends, numbers), Way::On))
    }

    /// The link's header, the source and the destination of a packet that goes this way.
    fn start(&self, way: Way) -> (Vec<u8>, [SocketAddr; 2]) {
        let (mut packet, mut ends) = (self.link_header.to_vec(), self.ends);
        if way == Way::Back {
            packet.get_mut(..12).into_iter().for_each(|mac_addresses| mac_addresses.rotate_left(6));
            ends.reverse();
        }
        (packet, ends)
    }

    /// Puts a packet into this segment's carriers.
    fn wrap(&self, inner: Vec<u8>, way: Way) -> Vec<u8> {
        let Some((outer, header)) = &self.carrier else { return inner };
        let (mut packet, ends) = outer.start(way);
        let (ip, bytes) = (ip_header(ends), carry(outer.protocol, header, &inner));
        let written = match outer.protocol {
            // VXLAN has the same destination port both ways.
            IpNumber::UDP => {
                ip.udp(outer.ends[0].port(), outer.ends[1].port()).write(&mut packet, &bytes)
            }
            protocol => ip.write(&mut packet, protocol, &bytes),
        };
        written.expect("a vector takes any bytes");
        outer.wrap(packet, way)
    }

    fn quote(&self) -> &[u8] {
        &self.ip_packet[..self.ip_packet.len().min(QUOTED)]
    }
}

/// What tells a packet's flow from the others between its addresses, if anything does.
fn ports(protocol: IpNumber, bytes: &[u8]) -> Option<[u8; 4]> {
    match (protocol, bytes) {
        (IpNumber::GRE, &[_, _, 0x88, 0x0b, _, _, high, low, ..]) => Some([0, 0, high, low]),
        // The packets that set its sessions up.
        (L2TP, [0, 0, 0, 0, ..]) => None,
        (
            IpNumber::TCP | IpNumber::UDP | IpNumber::UDP_LITE | IpNumber::SCTP | IpNumber::DCCP,
            _,
        )
        | (ESP | L2TP, _) => bytes.first_chunk().copied(),
        _ => None,
    }
}

/// Whether both ends agree on each flow of this protocol before its first packet. Its answers have another number.
pub(super) fn is_negotiated(protocol: IpNumber) -> bool {
    [ESP, L2TP, IpNumber::GRE].contains(&protocol)
}

fn ip_header([from, to]: [SocketAddr; 2]) -> PacketBuilderStep<IpHeaders> {
    match (from.ip(), to.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            PacketBuilder::ipv4(from.octets(), to.octets(), HOP_LIMIT)
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            PacketBuilder::ipv6(from.octets(), to.octets(), HOP_LIMIT)
        }
        _ => unreachable!("both are from one header"),
    }
}

/// An IP packet, from the first of these ends to the second.
pub(super) fn tcp_reset(ends: [SocketAddr; 2], numbers: [u32; 2]) -> Vec<u8> {
    append_reset(Vec::new(), ends, numbers)
}

fn append_reset(mut packet: Vec<u8>, ends: [SocketAddr; 2], [seq, ack]: [u32; 2]) -> Vec<u8> {
    let reset = ip_header(ends).tcp(ends[0].port(), ends[1].port(), seq, 0).rst().ack(ack);
    reset.write(&mut packet, &[]).expect("a vector takes any bytes");
    packet
}

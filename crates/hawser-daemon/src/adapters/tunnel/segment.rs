//! Reads a TCP segment from a packet, and writes the resets that end its connection.

use std::net::{IpAddr, SocketAddr};

use etherparse::{
    IpNumber, Ipv6ExtensionSlice, LaxNetSlice, LaxSlicedPacket, PacketBuilder, TcpHeaderSlice,
};
use hawser_io::Layer;

const HOP_LIMIT: u8 = 64;

pub(super) struct Segment<'a> {
    /// Its source and its destination.
    pub ends: [SocketAddr; 2],
    pub header: TcpHeaderSlice<'a>,
    /// The bytes of data.
    pub len: usize,
    /// What comes before the IP header.
    link_header: &'a [u8],
}

pub(super) fn slice(layer: Layer, packet: &[u8]) -> Option<LaxNetSlice<'_>> {
    match layer {
        Layer::Ip => LaxSlicedPacket::from_ip(packet).ok()?.net,
        Layer::Ethernet => LaxSlicedPacket::from_ethernet(packet).ok()?.net,
    }
}

impl<'a> Segment<'a> {
    /// `net` is the [`slice()`] of `packet`. Of a segment in fragments, the first stands for all.
    pub fn parse(net: &LaxNetSlice<'a>, packet: &'a [u8]) -> Option<Self> {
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
        let bytes =
            net.ip_payload_ref().filter(|it| is_first && it.ip_number == IpNumber::TCP)?.payload;
        let header = TcpHeaderSlice::from_slice(bytes).ok()?;
        Some(Self {
            ends: [(addresses[0], header.source_port()), (addresses[1], header.destination_port())]
                .map(SocketAddr::from),
            len: bytes.len() - header.slice().len(),
            header,
            link_header: &packet[..ip_header.as_ptr().addr() - packet.as_ptr().addr()],
        })
    }

    /// A packet that ends the connection at this segment's source. See RFC 9293, section 3.10.7.1.
    pub fn reset_for_source(&self) -> Vec<u8> {
        let Self { ends: [source, destination], header, len, link_header } = self;
        let mut packet = link_header.to_vec();
        packet.get_mut(..12).into_iter().for_each(|mac_addresses| mac_addresses.rotate_left(6));
        let len = *len as u32 + u32::from(header.syn()) + u32::from(header.fin());
        let numbers = [header.acknowledgment_number(), header.sequence_number().wrapping_add(len)];
        append_reset(packet, [*destination, *source], numbers)
    }

    /// The same for its destination. It goes in the segment's place.
    pub fn reset_for_destination(&self) -> Vec<u8> {
        let numbers = [self.header.sequence_number(), self.header.acknowledgment_number()];
        append_reset(self.link_header.to_vec(), self.ends, numbers)
    }
}

fn append_reset(mut packet: Vec<u8>, [from, to]: [SocketAddr; 2], [seq, ack]: [u32; 2]) -> Vec<u8> {
    let ip = match (from.ip(), to.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            PacketBuilder::ipv4(from.octets(), to.octets(), HOP_LIMIT)
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            PacketBuilder::ipv6(from.octets(), to.octets(), HOP_LIMIT)
        }
        _ => unreachable!("both are from one header"),
    };
    let reset = ip.tcp(from.port(), to.port(), seq, 0).rst().ack(ack);
    reset.write(&mut packet, &[]).expect("a vector takes any bytes");
    packet
}

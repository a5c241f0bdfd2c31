//! Reads from a packet what decides its peer and its class. The bytes may be a hostile peer's.

use std::net::IpAddr;

use hawser::config::{ClassEntry, Prefix};
use hawser_io::Layer;

const IPV4: u16 = 0x0800;
const IPV6: u16 = 0x86dd;
const VLAN: u16 = 0x8100;
const IGMP: u8 = 2;
const TCP: u8 = 6;
const UDP: u8 = 17;

/// The addresses are those of the device's layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Headers {
    pub source: Prefix,
    /// None for an Ethernet broadcast or multicast, which goes to every peer.
    pub destination: Option<Prefix>,
    ether_type: Option<u16>,
    dscp: Option<u8>,
    /// Only the first fragment has them. IPv6 extension headers are not followed.
    ports: Option<[u16; 2]>,
    /// The bytes of data, if it is a TCP segment.
    tcp_data: Option<usize>,
    is_igmp: bool,
}

impl Headers {
    /// None if it is too short, or of no known version of IP.
    pub fn parse(layer: Layer, packet: &[u8]) -> Option<Self> {
        if layer == Layer::Ip {
            return Self::parse_ip(packet);
        }
        let (destination, source) = (bytes_at::<6>(packet, 0)?, bytes_at::<6>(packet, 6)?);
        let type_at = if u16_at(packet, 12)? == VLAN { 16 } else { 12 };
        let ether_type = u16_at(packet, type_at)?;
        let ip =
            Self::parse_ip(&packet[type_at + 2..]).filter(|_| matches!(ether_type, IPV4 | IPV6));
        Some(Self {
            source: Prefix::of_bytes(source),
            destination: (destination[0] & 1 == 0).then(|| Prefix::of_bytes(destination)),
            ether_type: Some(ether_type),
            dscp: ip.and_then(|ip| ip.dscp),
            ports: ip.and_then(|ip| ip.ports),
            tcp_data: ip.and_then(|ip| ip.tcp_data),
            is_igmp: false,
        })
    }

    fn parse_ip(packet: &[u8]) -> Option<Self> {
        let start = u16_at(packet, 0)?;
        let (addresses, traffic_class, protocol, ports_at) = match start >> 12 {
            4 => {
                let addresses = [bytes_at::<4>(packet, 12)?, bytes_at(packet, 16)?];
                let is_first_fragment = u16_at(packet, 6)? & 0x1fff == 0;
                let ports_at = is_first_fragment.then_some(4 * usize::from(packet[0] & 0xf));
                (addresses.map(Prefix::of_bytes), start as u8, packet[9], ports_at)
            }
            6 => {
                let addresses = [bytes_at::<16>(packet, 8)?, bytes_at(packet, 24)?];
                (addresses.map(Prefix::of_bytes), (start >> 4) as u8, packet[6], Some(40))
            }
            _ => return None,
        };
        let ports_at = ports_at.filter(|_| matches!(protocol, TCP | UDP));
        let tcp_data =
            |at: usize| packet.len().checked_sub(at + 4 * usize::from(packet.get(at + 12)? >> 4));
        Some(Self {
            tcp_data: ports_at.filter(|_| protocol == TCP).and_then(tcp_data),
            is_igmp: protocol == IGMP,
            source: addresses[0],
            destination: Some(addresses[1]),
            ether_type: None,
            dscp: Some(traffic_class >> 2),
            ports: ports_at.and_then(|at| Some([u16_at(packet, at)?, u16_at(packet, at + 2)?])),
        })
    }

    /// Whether its source is an IPv6 address that means something only on one link.
    pub fn is_from_the_link(&self) -> bool {
        matches!(self.source.ip(), Some(IpAddr::V6(ip)) if ip.is_unicast_link_local() || ip.is_unspecified())
    }

    /// Whether a kernel sends it by itself on any link, as it does router solicitations and reports of its groups.
    pub fn is_housekeeping(&self) -> bool {
        self.is_igmp || (self.is_from_the_link() && self.ports.is_none())
    }

    /// Whether it looks like part of a TCP transfer: a segment that is nearly full, or one with no data. A request
    /// or a command over TCP is shorter.
    pub fn is_of_transfer(&self, mtu: u16) -> bool {
        self.tcp_data.is_some_and(|len| len == 0 || len >= usize::from(mtu) * 3 / 4)
    }

    /// The index of the first class that matches, or else of the last.
    pub fn class(&self, classes: &[ClassEntry]) -> usize {
        let matches = |class: &ClassEntry| {
            self.dscp.is_some_and(|dscp| class.dscp.contains(&dscp))
                || self.ports.iter().flatten().any(|port| class.ports.contains(port))
                || self.ether_type.is_some_and(|it| class.ether_types.contains(&it))
        };
        classes.iter().position(matches).unwrap_or(classes.len() - 1)
    }
}

fn bytes_at<const N: usize>(packet: &[u8], offset: usize) -> Option<[u8; N]> {
    packet.get(offset..)?.first_chunk().copied()
}

fn u16_at(packet: &[u8], offset: usize) -> Option<u16> {
    bytes_at(packet, offset).map(u16::from_be_bytes)
}

#[cfg(test)]
mod tests {
    use hawser_proto::{Console, Time};

    use super::super::guard::{Guard, Verdict};
    use super::*;

    fn class_of(layer: Layer, packet: &[u8]) -> usize {
        let classes = [
            ClassEntry { dscp: vec![46], ..ClassEntry::default() },
            ClassEntry { ports: vec![502], ..ClassEntry::default() },
            ClassEntry { ether_types: vec![0x8892], ..ClassEntry::default() },
            ClassEntry::default(),
        ];
        Headers::parse(layer, packet).unwrap().class(&classes)
    }

    #[test]
    fn only_full_and_empty_tcp_segments_are_of_a_transfer() {
        for (protocol, data, expected) in
            [(TCP, 1_200, true), (TCP, 0, true), (TCP, 12, false), (UDP, 1_200, false)]
        {
            let mut packet = ipv4(0, 0, protocol, [1, 2]);
            packet.resize(24 + 20 + data, 0);
            packet[24 + 12] = 5 << 4;
            assert_eq!(Headers::parse(Layer::Ip, &packet).unwrap().is_of_transfer(1_300), expected);
        }
    }

    /// With four bytes of options.
    fn ipv4(tos: u8, fragment: u8, protocol: u8, ports: [u16; 2]) -> Vec<u8> {
        let header =
            [0x46, tos, 0, 28, 0, 0, 0, fragment, 64, protocol, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
        [&header[..], &[1; 4], &ports.map(u16::to_be_bytes).concat()].concat()
    }

    fn ipv6(traffic_class: u8, ports: [u16; 2]) -> Vec<u8> {
        let start = [0x60 | traffic_class >> 4, traffic_class << 4, 0, 0, 0, 4, UDP, 64];
        [&start[..], &[0xfd; 32], &ports.map(u16::to_be_bytes).concat()].concat()
    }

    #[test]
    fn a_packet_is_in_the_first_class_that_matches_it() {
        let tagged =
            |ether_type: u16| [&[2; 12][..], &[0x81, 0, 0, 7], &ether_type.to_be_bytes()].concat();
        for (packet, ether_type, class) in [
            (ipv4(46 << 2 | 1, 0, TCP, [502, 9]), IPV4, 0),
            (ipv4(0, 0, TCP, [502, 9]), IPV4, 1),
            (ipv4(0, 0, UDP, [9, 502]), IPV4, 1),
            (ipv4(0, 1, UDP, [9, 502]), IPV4, 3),
            (ipv4(0, 0, 1, [9, 502]), IPV4, 3),
            (ipv6(46 << 2, [9, 9]), IPV6, 0),
            (ipv6(0, [9, 502]), IPV6, 1),
        ] {
            assert_eq!(class_of(Layer::Ip, &packet), class, "{packet:?}");
            assert_eq!(
                class_of(Layer::Ethernet, &[tagged(ether_type), packet.clone()].concat()),
                class
            );
            assert_eq!(class_of(Layer::Ethernet, &[tagged(0x8892), packet].concat()), 2);
        }
    }

    #[test]
    fn no_bytes_cause_a_panic() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            let byte = |_| [0x45, 0x4f, 0x60, 0x81, 0x08, 0, TCP, rng.u8(..)][rng.usize(..8)];
            let packet = Vec::from_iter((0..70).map(byte));
            for layer in [Layer::Ip, Layer::Ethernet] {
                let packet = &packet[..rng.usize(..70)];
                Headers::parse(layer, packet);
                let mut guard = Guard::new(layer, Some(Console::FIRST), 0, Default::default());
                guard.set_controller(Time::default(), None);
                if let Verdict::Reset(segment) =
                    guard.judge(Time::default(), packet, &Default::default())
                {
                    let len = segment.reset_for_source().len();
                    let other = segment.reset_for_destination().map(|it| it.len());
                    assert_eq!(other, segment.tcp.map(|_| len));
                }
            }
        }
    }
}

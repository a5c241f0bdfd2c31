//! Other tunnels inside this one that hide nothing: IP in IP, GRE, EtherIP and VXLAN.
//!
//! They have no sessions, so nothing could open one again. But the flows that they carry have.

use etherparse::checksum::Sum16BitWords;
use etherparse::{EtherType, IpNumber, UdpHeader};
use hawser_io::Layer;

const VXLAN_PORT: u16 = 4789;
const ETHERNET_IN_GRE: EtherType = EtherType(0x6558);
/// Each of these flags adds four bytes to GRE's header: a checksum, a key and a sequence number. See RFC 2890.
const GRE_OPTIONS: u8 = 0xb0;
const GRE_CHECKSUM: u8 = 0x80;

/// What such a tunnel's packet holds.
pub(super) struct Carried<'a> {
    /// The tunnel's own header, after those of IP and UDP.
    pub header: &'a [u8],
    pub layer: Layer,
    pub packet: &'a [u8],
}

impl<'a> Carried<'a> {
    /// `bytes` follow an IP header. `port` is their destination's, or zero.
    pub fn parse(protocol: IpNumber, port: u16, bytes: &'a [u8]) -> Option<Self> {
        let (bytes, header_len, layer) = match protocol {
            IpNumber::IPV4 | IpNumber::IPV6 => (bytes, 0, Layer::Ip),
            IpNumber::ETHER_IP => (bytes, 2, Layer::Ethernet),
            IpNumber::UDP if port == VXLAN_PORT => {
                (bytes.get(UdpHeader::LEN..)?, 8, Layer::Ethernet)
            }
            IpNumber::GRE => {
                let &[flags, 0, high, low] = bytes.first_chunk()? else { return None };
                let layer = match EtherType(u16::from_be_bytes([high, low])) {
                    EtherType::IPV4 | EtherType::IPV6 => Layer::Ip,
                    ETHERNET_IN_GRE => Layer::Ethernet,
                    _ => return None,
                };
                (bytes, 4 + 4 * (flags & GRE_OPTIONS).count_ones() as usize, layer)
            }
            _ => return None,
        };
        let (header, packet) = bytes.split_at_checked(header_len)?;
        Some(Self { header, layer, packet })
    }
}

/// Puts another packet after a [`Carried::header`].
pub(super) fn carry(protocol: IpNumber, header: &[u8], packet: &[u8]) -> Vec<u8> {
    let mut bytes = [header, packet].concat();
    if protocol == IpNumber::GRE && header[0] & GRE_CHECKSUM != 0 {
        bytes[4..6].fill(0);
        let sum = Sum16BitWords::new().add_slice(&bytes).ones_complement();
        bytes[4..6].copy_from_slice(&sum.to_ne_bytes());
    }
    bytes
}

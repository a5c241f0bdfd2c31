//! Reads and changes the addresses of an IPv4 packet. The bytes may be a hostile peer's.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::checksum::Sum16BitWords;
use etherparse::{IpNumber, Ipv4HeaderSlice};

/// The two ends of a packet, as indexes.
pub(super) const SOURCE: usize = 0;
pub(super) const DESTINATION: usize = 1;

const IP_CHECKSUM_AT: usize = 10;
const ADDRESSES_AT: usize = 12;
const ICMP_HEADER: usize = 8;

/// A packet, a fragment, or the start of a packet that an ICMP error quotes.
pub(super) struct Packet<'a> {
    bytes: &'a mut [u8],
    header_len: usize,
    pub protocol: IpNumber,
    pub addresses: [Ipv4Addr; 2],
    /// The id that it shares with its other fragments, if it has any.
    pub fragment_of: Option<u16>,
    /// Only the first fragment has the next header.
    pub is_first: bool,
}

impl<'a> Packet<'a> {
    pub fn parse(bytes: &'a mut [u8]) -> Option<Self> {
        let header = Ipv4HeaderSlice::from_slice(bytes).ok()?;
        // A source route could lead past the forwards.
        if !header.options().is_empty() {
            return None;
        }
        Some(Self {
            header_len: header.slice().len(),
            protocol: header.protocol(),
            addresses: [header.source_addr(), header.destination_addr()],
            fragment_of: header.is_fragmenting_payload().then(|| header.identification()),
            is_first: header.fragments_offset().value() == 0,
            bytes,
        })
    }

    pub fn bytes(&self) -> &[u8] {
        self.bytes
    }

    /// Its addresses with their ports, if it begins a TCP segment or a UDP datagram.
    pub fn ends(&self) -> Option<[SocketAddrV4; 2]> {
        self.checksum_at()?;
        let &[a, b, c, d] = self.bytes[self.header_len..].first_chunk()?;
        let ports = [[a, b], [c, d]].map(u16::from_be_bytes);
        Some([SOURCE, DESTINATION].map(|it| SocketAddrV4::new(self.addresses[it], ports[it])))
    }

    /// Its type, if it begins an ICMP message.
    pub fn icmp_type(&self) -> Option<u8> {
        let header = self.bytes[self.header_len..].first_chunk::<ICMP_HEADER>()?;
        (self.is_first && self.protocol == IpNumber::ICMP).then_some(header[0])
    }

    /// Lets `change` have the packet that an ICMP error quotes.
    pub fn change_quote(&mut self, change: impl FnOnce(Packet<'_>) -> Option<()>) -> Option<()> {
        let icmp = &mut self.bytes[self.header_len..];
        change(Packet::parse(icmp.get_mut(ICMP_HEADER..)?)?)?;
        icmp[2..4].fill(0);
        let sum = Sum16BitWords::new().add_slice(icmp).ones_complement();
        icmp[2..4].copy_from_slice(&sum.to_ne_bytes());
        Some(())
    }

    pub fn set_address(&mut self, end: usize, address: Ipv4Addr) {
        let checksums = [Some(IP_CHECKSUM_AT), self.checksum_at()];
        self.replace(ADDRESSES_AT + 4 * end, &address.octets(), &checksums);
        self.addresses[end] = address;
    }

    /// It must have [`ends`](Self::ends).
    pub fn set_end(&mut self, end: usize, to: SocketAddrV4) {
        self.set_address(end, *to.ip());
        self.replace(self.header_len + 2 * end, &to.port().to_be_bytes(), &[self.checksum_at()]);
    }

    /// Where TCP or UDP has its checksum, which also covers the addresses. A quote may end before that.
    fn checksum_at(&self) -> Option<usize> {
        match self.protocol {
            IpNumber::TCP if self.is_first => Some(self.header_len + 16),
            IpNumber::UDP if self.is_first => Some(self.header_len + 6),
            _ => None,
        }
    }

    /// Updates the checksums as in RFC 1624, since a fragment has only some of their bytes.
    fn replace(&mut self, at: usize, new: &[u8], checksums: &[Option<usize>]) {
        let field = &mut self.bytes[at..at + new.len()];
        field.iter_mut().for_each(|it| *it = !*it);
        let change = Sum16BitWords::new().add_slice(field).add_slice(new);
        field.copy_from_slice(new);
        for &at in checksums.iter().flatten() {
            let is_udp = self.protocol == IpNumber::UDP && at != IP_CHECKSUM_AT;
            // UDP with no checksum has a zero there.
            if let Some(old) = self.bytes.get_mut(at..at + 2).filter(|it| !is_udp || *it != [0; 2])
            {
                let sum = change.clone().add_2bytes([!old[0], !old[1]]);
                let sum = if is_udp {
                    sum.to_ones_complement_with_no_zero()
                } else {
                    sum.ones_complement()
                };
                old.copy_from_slice(&sum.to_ne_bytes());
            }
        }
    }
}

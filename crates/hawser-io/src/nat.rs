//! Asks the kernel's connection tracking what NAT has done to a UDP datagram. It needs `CAP_NET_ADMIN`.

use std::net::{IpAddr, SocketAddr};
use std::{fs, io};

use crate::netlink::{Body, Netlink};

/// `IPCTNL_MSG_CT_GET` of `NFNL_SUBSYS_CTNETLINK`.
const GET: u16 = 0x101;
/// The size of `nfgenmsg`.
const FIXED_PART: usize = 4;
const NESTED: u16 = 0x8000;
/// An entry has a tuple for each direction, as its packets are before NAT.
const TUPLES: [u16; 2] = [NESTED | 1, NESTED | 2];
const ADDRESSES: u16 = NESTED | 1;
const PROTOCOL: u16 = NESTED | 2;
const PROTOCOL_NUMBER: u16 = 1;
/// The attributes of a tuple's source and destination.
const IPV4: [u16; 2] = [1, 2];
const IPV6: [u16; 2] = [3, 4];
const PORTS: [u16; 2] = [2, 3];

/// The source and destination with which a datagram was sent that has just left this host with these.
/// It fails if that is not known.
pub fn ends_before_nat(
    ends @ [source, destination]: [SocketAddr; 2],
) -> io::Result<[SocketAddr; 2]> {
    opposite_of([destination, source])
        .or_else(|error| tracks_nothing().then_some(ends).ok_or(error))
}

fn tracks_nothing() -> bool {
    fs::read_to_string("/proc/sys/net/netfilter/nf_conntrack_count")
        .map_or_else(|it| it.kind() == io::ErrorKind::NotFound, |it| it.trim() == "0")
}

/// The other tuple of the entry that has this one.
fn opposite_of(ends: [SocketAddr; 2]) -> io::Result<[SocketAddr; 2]> {
    let (family, kinds) =
        if ends[0].is_ipv4() { (libc::AF_INET, IPV4) } else { (libc::AF_INET6, IPV6) };
    let [mut tuple, mut addresses, mut protocol] = [(); 3].map(|()| Body(Vec::new()));
    protocol.push(PROTOCOL_NUMBER, &[libc::IPPROTO_UDP as u8]);
    for (index, end) in ends.iter().enumerate() {
        addresses.push_address(kinds[index], end.ip());
        protocol.push(PORTS[index], &end.port().to_be_bytes());
    }
    tuple.push(ADDRESSES, &addresses.0);
    tuple.push(PROTOCOL, &protocol.0);
    let mut request = Body(vec![family as u8, 0, 0, 0]);
    request.push(TUPLES[0], &tuple.0);

    let mut found = None;
    Netlink::open_for(libc::NETLINK_NETFILTER)?.ask(GET, 0, &request, |entry| {
        let parse = |kind| {
            let tuple = Body(entry.attribute_after(FIXED_PART, kind)?);
            Some([end_of(&tuple, kinds[0], PORTS[0])?, end_of(&tuple, kinds[1], PORTS[1])?])
        };
        found = TUPLES.into_iter().filter_map(parse).find(|it| *it != ends);
    })?;
    found.ok_or(io::ErrorKind::InvalidData.into())
}

fn end_of(tuple: &Body<&[u8]>, address: u16, port: u16) -> Option<SocketAddr> {
    let addresses = Body(tuple.attribute_after(0, ADDRESSES)?);
    let protocol = Body(tuple.attribute_after(0, PROTOCOL)?);
    let ip: IpAddr = addresses.address_after(0, address)?;
    Some((ip, u16::from_be_bytes(*protocol.attribute_after(0, port)?.first_chunk()?)).into())
}

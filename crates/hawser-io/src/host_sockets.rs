//! Finds the sockets of other processes on this host. It needs no privilege. See sock_diag(7).

use std::cell::RefCell;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::netlink::{Body, Netlink, SOCK_DIAG_BY_FAMILY, u32_at};

pub(crate) const INET_DIAG_SKMEMINFO: u16 = 7;
/// Where `inet_diag_msg` has a socket's state, its retransmissions, its own and its peer's port and address, and its cookie.
const STATE_AT: usize = 1;
const RETRANSMITS_AT: usize = 3;
const ENDS_AT: [(usize, usize); 2] = [(4, 8), (6, 24)];
const COOKIE_AT: usize = 44;
const ESTABLISHED: u8 = 1;
pub(crate) const LOOPBACK_INDEX: u32 = 1;

thread_local! {
    /// To open and close one costs several times as much as a question. These questions wait for no driver's lock.
    static NETLINK: RefCell<Option<Netlink>> = const { RefCell::new(None) };
}

/// A UDP socket of any process in this network namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostSocket {
    /// Tells the socket from the others that have had its address since the boot.
    pub cookie: u32,
    /// It talks to one address only.
    pub is_connected: bool,
}

impl HostSocket {
    /// The one that would get such a datagram. It fails if there is none, or if the kernel lacks `CONFIG_INET_UDP_DIAG`.
    pub fn receiving(from: SocketAddr, to: SocketAddr) -> io::Result<Self> {
        find(None, [from, to], Self::parse)
    }

    /// The same for one that comes through this interface, to which the socket may be bound.
    pub fn receiving_through(index: u32, from: SocketAddr, to: SocketAddr) -> io::Result<Self> {
        find(Some(index), [from, to], Self::parse)
    }

    /// All that have this port. It takes far longer, since the kernel goes through all its sockets.
    pub fn all_at(port: u16) -> io::Result<Vec<Self>> {
        Self::list(port, Self::parse)
    }

    /// All that have a port, each with that.
    pub fn all_with_ports() -> io::Result<Vec<(u16, Self)>> {
        Self::list(0, |it| {
            let socket = Self::parse(it)?;
            Some((u16::from_be_bytes(*it.0[ENDS_AT[0].0..].first_chunk()?), socket))
        })
    }

    /// The own addresses of all that have this port, and their peers'. An address that a socket leaves open is unspecified.
    pub fn all_ends_at(port: u16) -> io::Result<Vec<[SocketAddr; 2]>> {
        Self::list(port, |Body(socket)| {
            let [own, peer] = ENDS_AT.map(|(port, ip)| {
                let ip = match libc::c_int::from(*socket.first()?) {
                    libc::AF_INET => IpAddr::from(*socket.get(ip..)?.first_chunk::<4>()?),
                    _ => IpAddr::from(*socket.get(ip..)?.first_chunk::<16>()?).to_canonical(),
                };
                Some(SocketAddr::new(ip, u16::from_be_bytes(*socket[port..].first_chunk()?)))
            });
            Some([own?, peer?])
        })
    }

    fn list<T>(port: u16, parse: fn(&Body<&[u8]>) -> Option<T>) -> io::Result<Vec<T>> {
        let mut all = Vec::new();
        for any in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
            let ends = [port, 0].map(|port| SocketAddr::new(any, port));
            ask(libc::IPPROTO_UDP, ends, None, libc::NLM_F_DUMP, |it| all.extend(parse(&it)))?;
        }
        Ok(all)
    }

    pub(crate) fn parse(Body(socket): &Body<&[u8]>) -> Option<Self> {
        let cookie = u32_at(socket, COOKIE_AT)?;
        Some(Self { cookie, is_connected: socket[STATE_AT] == ESTABLISHED })
    }
}

/// Whether a TCP socket of this host, with this own address and this peer through that interface, is sending something again.
pub fn is_retransmitting(interface: u32, ends: [SocketAddr; 2]) -> bool {
    let mut count = 0;
    let read = |Body(socket): Body<&[u8]>| count = socket.get(RETRANSMITS_AT).map_or(0, |it| *it);
    ask(libc::IPPROTO_TCP, ends, Some(interface), 0, read).is_ok() && count > 0
}

/// Gives `parse` what the kernel says of the socket that would get such a datagram.
pub(crate) fn find<T>(
    interface: Option<u32>,
    ends: [SocketAddr; 2],
    parse: fn(&Body<&[u8]>) -> Option<T>,
) -> io::Result<T> {
    let mut found = None;
    ask(libc::IPPROTO_UDP, ends, interface, 0, |it| found = parse(&it))?;
    found.ok_or(io::ErrorKind::InvalidData.into())
}

fn ask(
    protocol: libc::c_int,
    ends @ [_, to]: [SocketAddr; 2],
    interface: Option<u32>,
    flags: libc::c_int,
    visit: impl FnMut(Body<&[u8]>),
) -> io::Result<()> {
    // `inet_diag_req_v2`: the family, the protocol, what to show, the states, and the socket's id.
    let family = if to.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let show = 1 << (INET_DIAG_SKMEMINFO - 1);
    const LEN: usize = 56;
    let mut request = Body(Vec::with_capacity(LEN));
    request.0.extend([family as u8, protocol as u8, show, 0]);
    request.0.extend(u32::MAX.to_ne_bytes());
    request.0.extend(ends.map(|it| it.port().to_be_bytes()).as_flattened());
    for end in ends {
        match end.ip() {
            IpAddr::V4(ip) => request.0.extend(ip.octets().into_iter().chain([0; 12])),
            IpAddr::V6(ip) => request.0.extend(ip.octets()),
        }
    }
    let interface = interface.unwrap_or(match to {
        _ if to.ip().is_loopback() => LOOPBACK_INDEX,
        SocketAddr::V6(to) => to.scope_id(),
        SocketAddr::V4(_) => 0,
    });
    // No cookie.
    request.0.extend([interface, u32::MAX, u32::MAX].map(u32::to_ne_bytes).as_flattened());
    let kept = NETLINK.take();
    let mut netlink = kept.map_or_else(|| Netlink::open_for(libc::NETLINK_SOCK_DIAG), Ok)?;
    let outcome = netlink.ask(SOCK_DIAG_BY_FAMILY, flags, &request, visit);
    // After any other error it is closed, since it may still hold an answer.
    if outcome.as_ref().err().is_none_or(|it| it.kind() == io::ErrorKind::NotFound) {
        NETLINK.set(Some(netlink));
    }
    outcome
}

//! What the kernel says about a datagram after its send: a receipt, or an ICMP error.
//!
//! A send succeeds also while the next hop does not answer ARP or neighbour discovery. The kernel then holds the
//! datagram for seconds. A *receipt* is the `SOF_TIMESTAMPING_TX_SCHED` stamp, which comes when the datagram is past
//! that wait. It needs no privilege, and no help from the driver.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use crate::socket::{ARRIVAL_STAMPS, Socket};
use crate::sys::{RawAddress, set_option};

/// One entry of a socket's error queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The datagram with this number has gone to its interface. See [`Socket::restart_receipts`].
    Receipt(u32),
    /// The same while receipts are [traced](Receipts::Traced). It says whether that interface is loopback.
    Traced(u32, bool),
    /// Some datagram for this address did not arrive.
    Error(IcmpError, SocketAddr, Quote),
}

/// The first bytes of a datagram. An ICMP error may have any number of them, or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    head: Head,
    len: usize,
}

impl Quote {
    /// As many of these bytes as a notice can have.
    pub fn of(bytes: &[u8]) -> Self {
        let mut head: Head = [0; _];
        let len = bytes.len().min(head.len());
        head[..len].copy_from_slice(&bytes[..len]);
        Self { head, len }
    }

    /// Whether an error with this quote may be about a datagram with that start.
    pub fn may_be_of(&self, start: &Self) -> bool {
        start.head[..start.len].starts_with(&self.head[..self.len])
    }
}

/// What a socket is told of each datagram that goes to its interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipts {
    /// Nothing. The next receipt after this has the number zero.
    Off,
    /// [`Notice::Receipt`].
    Plain,
    /// [`Notice::Traced`]. Without `CAP_NET_RAW` there is no notice if `net.core.tstamp_allow_data` is zero.
    Traced,
}

/// Why a datagram did not arrive, in the words of ICMP or ICMPv6.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IcmpError {
    /// Nothing listens at the port.
    PortClosed,
    /// A firewall has rejected it.
    Prohibited,
    /// The host, or a router on the way, does not answer.
    HostUnreachable,
    /// A router has no route.
    NoRoute,
    /// It is too long for a link.
    TooBig,
    /// It has passed too many routers.
    TimeExceeded,
    /// This host has found by itself that its interface has no [carrier](crate::Carrier).
    NoCarrier,
    /// This host's own firewall or routes have refused the send.
    RefusedHere,
    /// Any other type or code.
    Other,
}

/// What a socket has in the kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Buffers {
    /// A datagram that it has sent is still on this host.
    pub has_unsent: bool,
    /// A datagram or a notice waits to be read.
    pub has_unread: bool,
    /// The receive buffer is over half full. Notices need room there too.
    pub is_crowded: bool,
    /// How many datagrams it has dropped.
    pub drops: u32,
}

impl Socket {
    /// Turns on [`Notice::Error`]. `connect` would report fewer errors, and would fix the source address for good.
    ///
    /// While a notice waits, the socket is reported as ready. An error also makes the next send or read fail.
    pub fn queue_errors(&self) -> io::Result<()> {
        if self.local_addr().is_ipv6() {
            set_option(&self.inner, libc::IPPROTO_IPV6, libc::IPV6_RECVERR, 1)?;
        }
        set_option(&self.inner, libc::IPPROTO_IP, libc::IP_RECVERR, 1)
    }

    /// Turns on [`Notice::Receipt`], and numbers the sends from zero. Kernels differ on whether a send that fails
    /// takes a number, so call it again after one.
    pub fn restart_receipts(&self) -> io::Result<()> {
        self.set_receipts(Receipts::Off).and_then(|()| self.set_receipts(Receipts::Plain))
    }

    /// Chooses the receipts of the next sends. Their numbers go on, unless they have been off.
    pub fn set_receipts(&self, receipts: Receipts) -> io::Result<()> {
        let traced = libc::SOF_TIMESTAMPING_TX_SCHED | libc::SOF_TIMESTAMPING_OPT_ID;
        let flags = match receipts {
            Receipts::Off => 0,
            Receipts::Plain => traced | libc::SOF_TIMESTAMPING_OPT_TSONLY,
            Receipts::Traced => traced,
        };
        set_option(&self.inner, libc::SOL_SOCKET, libc::SO_TIMESTAMPING, ARRIVAL_STAMPS | flags)
    }

    /// Lets routers fragment its IPv4 datagrams, so that a narrow link drops none.
    pub fn let_routers_fragment(&self) -> io::Result<()> {
        self.allow_fragments();
        set_option(&self.inner, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DONT)
    }

    /// Lets it send to a broadcast address.
    pub fn allow_broadcasts(&self) -> io::Result<()> {
        self.inner.set_broadcast(true)
    }

    /// Takes the notices that wait, or a bounded number of them.
    pub fn notices(&self) -> impl Iterator<Item = Notice> {
        // A flood of them must not keep the caller here.
        const MOST: usize = 256;
        let entries = std::iter::from_fn(|| next_error(&self.inner)).take(MOST);
        entries.filter_map(|(entry, to, quote)| match entry.ee_origin {
            libc::SO_EE_ORIGIN_TIMESTAMPING => Some(match quote.len {
                0 => Notice::Receipt(entry.ee_data),
                // Loopback has an Ethernet header whose addresses are zero.
                _ => Notice::Traced(entry.ee_data, quote.head.starts_with(&[0; 12])),
            }),
            libc::SO_EE_ORIGIN_ICMP => {
                Some(Notice::Error(icmp(entry.ee_type, entry.ee_code), to, quote))
            }
            libc::SO_EE_ORIGIN_ICMP6 => {
                Some(Notice::Error(icmp6(entry.ee_type, entry.ee_code), to, quote))
            }
            // A send has returned this error already.
            _ => None,
        })
    }

    /// What it has in the kernel now.
    pub fn buffers(&self) -> Buffers {
        let Ok(info) = self.memory() else { return Buffers::default() };
        let field = |index: libc::c_int| info[index as usize];
        let unread = field(libc::SK_MEMINFO_RMEM_ALLOC);
        Buffers {
            has_unsent: field(libc::SK_MEMINFO_WMEM_ALLOC) > 0,
            has_unread: unread > 0,
            is_crowded: unread > field(libc::SK_MEMINFO_RCVBUF) / 2,
            drops: field(libc::SK_MEMINFO_DROPS),
        }
    }
}

/// See RFC 792 and RFC 1812, section 5.2.7.1.
fn icmp(kind: u8, code: u8) -> IcmpError {
    match (kind, code) {
        (3, 3) => IcmpError::PortClosed,
        (3, 9 | 10 | 13) => IcmpError::Prohibited,
        (3, 1 | 7 | 12) => IcmpError::HostUnreachable,
        (3, 0 | 6 | 11) => IcmpError::NoRoute,
        (3, 4) => IcmpError::TooBig,
        (11, 0) => IcmpError::TimeExceeded,
        _ => IcmpError::Other,
    }
}

/// See RFC 4443, section 3.
fn icmp6(kind: u8, code: u8) -> IcmpError {
    match (kind, code) {
        (1, 4) => IcmpError::PortClosed,
        (1, 1 | 5 | 6) => IcmpError::Prohibited,
        (1, 3) => IcmpError::HostUnreachable,
        (1, 0 | 2) => IcmpError::NoRoute,
        (2, _) => IcmpError::TooBig,
        (3, 0) => IcmpError::TimeExceeded,
        _ => IcmpError::Other,
    }
}

/// The start of a packet. A frame's header or one of RTP tells its datagram from the others.
type Head = [u8; 72];

/// The next error, its datagram's destination, and the bytes that come with it.
fn next_error(socket: &socket2::Socket) -> Option<(libc::sock_extended_err, SocketAddr, Quote)> {
    let mut head: Head = [0; _];
    let mut piece = libc::iovec { iov_base: head.as_mut_ptr().cast(), iov_len: head.len() };
    let (mut address, mut control) = (RawAddress::ZERO, [0u64; 32]);
    // SAFETY: it is all integers and raw pointers.
    let mut header: libc::msghdr = unsafe { mem::zeroed() };
    (header.msg_name, header.msg_namelen) = (ptr::from_mut(&mut address).cast(), RawAddress::LEN);
    (header.msg_control, header.msg_controllen) =
        (control.as_mut_ptr().cast(), size_of_val(&control) as _);
    (header.msg_iov, header.msg_iovlen) = (&mut piece, 1);
    // SAFETY: the header points to buffers of the lengths that it states.
    let len = unsafe { libc::recvmsg(socket.as_raw_fd(), &mut header, libc::MSG_ERRQUEUE) };
    if len < 0 {
        return None;
    }
    // SAFETY: it is all integers.
    let mut error: libc::sock_extended_err = unsafe { mem::zeroed() };
    // SAFETY: the macros stay within the control buffer, which has room for every message that the socket asks for.
    // The one that is read starts with a `sock_extended_err`.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(&header);
        while !next.is_null() {
            if let (libc::IPPROTO_IP, libc::IP_RECVERR) | (libc::IPPROTO_IPV6, libc::IPV6_RECVERR) =
                ((*next).cmsg_level, (*next).cmsg_type)
            {
                error = libc::CMSG_DATA(next).cast::<libc::sock_extended_err>().read_unaligned();
            }
            next = libc::CMSG_NXTHDR(&header, next);
        }
    }
    Some((error, address.parse(), Quote { head, len: head.len().min(len as usize) }))
}

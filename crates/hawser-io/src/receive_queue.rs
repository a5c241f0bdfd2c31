//! How full the socket of another process on this host is. See sock_diag(7).

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::OnceLock;

use crate::host_sockets::{HostSocket, INET_DIAG_SKMEMINFO, find};
use crate::netlink::{Body, u32_at};
use crate::own_addresses::interface_with;
use crate::{Outgoing, Socket};

/// The size of `inet_diag_msg`.
const FIXED_PART: usize = 72;

/// A socket's receive buffer, in bytes as the kernel counts them.
#[derive(Clone, Copy, Debug)]
pub struct ReceiveQueue {
    /// Tells the socket from the others that have had its address.
    pub cookie: u32,
    /// How many datagrams it has dropped.
    pub drops: u32,
    used: usize,
    size: usize,
}

impl ReceiveQueue {
    fn parse(socket: &Body<&[u8]>) -> Option<Self> {
        let memory = socket.attribute_after(FIXED_PART, INET_DIAG_SKMEMINFO)?;
        let field = |index: libc::c_int| u32_at(memory, 4 * index as usize);
        Some(Self {
            cookie: HostSocket::parse(socket)?.cookie,
            drops: field(libc::SK_MEMINFO_DROPS)?,
            used: field(libc::SK_MEMINFO_RMEM_ALLOC)? as usize,
            size: field(libc::SK_MEMINFO_RCVBUF)? as usize,
        })
    }

    /// The same buffer once all has been read.
    pub fn emptied(self) -> Self {
        Self { used: 0, ..self }
    }

    /// Whether all has been read.
    pub fn is_empty(self) -> bool {
        self.used == 0
    }

    /// The same buffer, less a sixteenth that is kept for later. Up to half of that is for `extras`, which is a count of
    /// datagrams of this length that it may hold.
    pub fn with_reserve(self, extras: usize, len: usize) -> Self {
        let reserve = self.size / 16;
        Self { size: self.size - reserve + (extras * cost(len)).min(reserve / 2), ..self }
    }

    /// Counts a datagram of this length in, if it is sure to fit. Returns whether it is.
    pub fn admit(&mut self, len: usize) -> bool {
        let cost = cost(len);
        let fits = self.used + cost <= self.size || (self.used == 0 && self.size > 0);
        self.used += if fits { cost } else { 0 };
        fits
    }
}

/// The kernel rounds a buffer of up to 16 KiB up to a power of two, with its headers and bookkeeping.
fn cost(len: usize) -> usize {
    len + len.min(16 << 10) + 1_280
}

impl Socket {
    /// The queue on this host in which a datagram from this socket would end, or none if nothing listens there.
    /// It fails if the kernel lacks `CONFIG_INET_UDP_DIAG`. It needs no privilege.
    pub fn receive_queue_for(&self, datagram: Outgoing<'_>) -> io::Result<Option<ReceiveQueue>> {
        // The kernel finds an IPv4 socket only by its plain address.
        let (own, mut to) = (self.local_addr(), datagram.to);
        to.set_ip(to.ip().to_canonical());
        let source = match datagram.from.unwrap_or(own.ip()).to_canonical() {
            any if any.is_unspecified() || any.is_multicast() => to.ip(),
            ip if ip.is_ipv4() == to.is_ipv4() => ip,
            _ => return Err(io::ErrorKind::InvalidInput.into()),
        };
        let ask =
            |interface| find(interface, [(source, own.port()).into(), to], ReceiveQueue::parse);
        // A socket that is bound to an interface is found only through that.
        let interface = || (!to.ip().is_loopback()).then(|| interface_with(to.ip())).flatten();
        match ask(None).or_else(|error| interface().map_or(Err(error), |it| ask(Some(it)))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && finds_sockets() => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}

/// A kernel that cannot look gives the same error as one that finds nothing. So this asks for a socket that is there.
fn finds_sockets() -> bool {
    static FINDS: OnceLock<bool> = OnceLock::new();
    let try_it = || {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).ok()?;
        let address = socket.local_addr().ok()?;
        let error = HostSocket::receiving(address, address).err().map(|it| it.kind());
        let is_answer = error.is_none_or(|it| it == io::ErrorKind::NotFound);
        is_answer.then(|| FINDS.get_or_init(|| error.is_none()))
    };
    FINDS.get().or_else(try_it) == Some(&true)
}

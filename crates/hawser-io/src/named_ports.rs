//! The ports that a configuration names, and those that sockets have taken as "any free port".
//!
//! The kernel hands out ports from a range in which a configuration may name some too. A socket that
//! took one of those would keep the process's own gateway, or an application, from opening it.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// For each port, how many holders it has in this process.
type Counts = [AtomicU32; 1 << 16];

static NAMED: Counts = [const { AtomicU32::new(0) }; _];
static DRAWN: Counts = [const { AtomicU32::new(0) }; _];
static RESERVED: Counts = [const { AtomicU32::new(0) }; _];

/// While this lives, no [`Socket`](crate::Socket) of the process takes one of its ports as "any free port".
#[derive(Debug)]
pub struct NamedPorts(Vec<(SocketAddr, Count)>);

/// While this lives, no socket of the process gets its port from the kernel. One may [choose](crate::Socket::bind_as_any) it.
#[derive(Debug)]
pub struct ReservedPort {
    _count: Count,
}

impl ReservedPort {
    /// Reserves this port.
    pub fn new(port: u16) -> Self {
        Self { _count: Count::new(&RESERVED, port) }
    }
}

pub(crate) fn is_reserved(port: u16) -> bool {
    RESERVED[usize::from(port)].load(Relaxed) > 0
}

/// One of the holders of a port.
#[derive(Debug)]
pub(crate) struct Count(&'static AtomicU32);

impl NamedPorts {
    /// Names the ports of these addresses.
    pub fn new(addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self(addresses.into_iter().map(|it| (it, Count::new(&NAMED, it.port()))).collect())
    }

    /// One of its addresses that is kept busy by a socket which took the port before it was named.
    pub fn first_blocked(&self) -> Option<SocketAddr> {
        let is_drawn = |it: &SocketAddr| DRAWN[usize::from(it.port())].load(Relaxed) > 0;
        let is_busy = |it: &SocketAddr| {
            UdpSocket::bind(it).is_err_and(|it| it.kind() == ErrorKind::AddrInUse)
        };
        self.0.iter().map(|(address, _)| *address).filter(is_drawn).find(is_busy)
    }
}

/// Whether some [`NamedPorts`] has this port.
pub fn is_named(port: u16) -> bool {
    NAMED[usize::from(port)].load(Relaxed) > 0
}

/// Counts a socket that took this as any free port, unless it is named.
pub(crate) fn draw(port: u16) -> Option<Count> {
    Some(Count::new(&DRAWN, port)).filter(|_| !is_named(port))
}

impl Count {
    fn new(counts: &'static Counts, port: u16) -> Self {
        let count = &counts[usize::from(port)];
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Count {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

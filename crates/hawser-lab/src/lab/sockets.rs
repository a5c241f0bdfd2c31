//! What the proxies' sockets and those between machines have in common.

use std::net::{Ipv4Addr, SocketAddr};

/// The receive buffer. It holds a busy shared hop's traffic through a stall of over 50 ms.
pub const BUFFER: usize = 64 << 20;
/// The most batches that one turn reads from a socket, so that an overloaded thread still sends.
pub const MOST_READS: usize = 32;

/// This port on every address of the host.
pub fn anywhere(port: u16) -> SocketAddr {
    (Ipv4Addr::UNSPECIFIED, port).into()
}

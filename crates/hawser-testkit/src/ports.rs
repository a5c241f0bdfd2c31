//! Ports that belong to one test.
//!
//! A port that is merely free is not enough. Its last owner's peers may still send to it, and a test
//! that restarts a process needs it again later. So a test reserves ports until its process ends.

use std::collections::HashSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

use crate::{eventually, isolate};

/// How many ports are reserved at once.
const BLOCK: u16 = 10;
/// Below the kernel's ephemeral ports, and below those that `hawser lab` takes for itself.
const PORTS: Range<u16> = 2_000..16_000;
/// The program's default ports for streams and for metrics, which it may take at any time.
const DEFAULTS: [u16; 2] = [7_400, 9_740];

/// Reserves ten consecutive ports, for UDP and TCP on every address, and returns the first. That is
/// a multiple of ten. It calls [`isolate`] first.
pub fn reserve_ports() -> u16 {
    isolate();
    let mut blocks = Vec::from_iter(PORTS.step_by(BLOCK.into()));
    // The processes of a run that was killed may still be sending to the first blocks.
    fastrand::shuffle(&mut blocks);
    let bound = bound_ports();
    let is_free = |first: &u16| {
        !DEFAULTS.contains(first) && (*first..first + BLOCK).all(|port| !bound.contains(&port))
    };
    blocks.into_iter().filter(is_free).find(|&first| lock(first)).expect("all ports are reserved")
}

/// A reserved port on 127.0.0.1.
pub fn reserve_address() -> SocketAddr {
    reserve_address_on(Ipv4Addr::LOCALHOST.into())
}

/// A reserved port on `ip`.
pub fn reserve_address_on(ip: IpAddr) -> SocketAddr {
    (ip, reserve_ports()).into()
}

/// Call it after closing a socket whose port is needed again. A child that another thread has just started holds
/// that socket until its `exec`.
pub fn await_closed(port: u16) {
    eventually("the port is free", || !bound_ports().contains(&port));
}

/// Takes the block's lock, if nobody has it. The lock is an abstract Unix socket, since that has the
/// same scope as a port (one network namespace, all users) and goes when its process does.
fn lock(first: u16) -> bool {
    let name = net::SocketAddr::from_abstract_name(format!("hawser-test-ports-{first}"));
    UnixDatagram::bind_addr(&name.expect("the name is short")).map(std::mem::forget).is_ok()
}

/// The ports that some program has bound. Trying to bind them would be simpler, but a child that
/// another thread starts at that moment would hold the trial socket until its `exec`.
fn bound_ports() -> HashSet<u16> {
    let read = |table| fs::read_to_string(format!("/proc/thread-self/net/{table}"));
    let tables: String = ["udp", "udp6", "tcp", "tcp6"].into_iter().flat_map(read).collect();
    let local_port = |line: &str| {
        let (_, port) = line.split_whitespace().nth(1)?.split_once(':')?;
        u16::from_str_radix(port, 16).ok()
    };
    tables.lines().filter_map(local_port).collect()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};

    use super::*;

    #[test]
    fn a_reserved_block_cannot_be_locked_again() {
        assert!(!lock(reserve_ports()));
    }

    #[test]
    fn bound_ports_are_seen() {
        let port = reserve_ports();
        let _udp = UdpSocket::bind(("::1", port)).unwrap();
        let _tcp = TcpListener::bind(("127.0.0.1", port + 1)).unwrap();
        let bound = bound_ports();
        assert_eq!([0, 1, 2].map(|next| bound.contains(&(port + next))), [true, true, false]);
    }
}

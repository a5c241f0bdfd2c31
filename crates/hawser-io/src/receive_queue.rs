//! How full the socket of another process on this host is. See sock_diag(7).

use std::cell::RefCell;
use std::net::{IpAddr, SocketAddr};

use crate::Socket;
use crate::netlink::{Body, Netlink, SOCK_DIAG_BY_FAMILY, u32_at};

const INET_DIAG_SKMEMINFO: u16 = 7;
/// The size of `inet_diag_msg`.
const FIXED_PART: usize = 72;

thread_local! {
    /// To open and close one costs several times as much as a question. These questions wait for no driver's lock.
    static NETLINK: RefCell<Option<Netlink>> = const { RefCell::new(None) };
}

/// A socket's receive buffer, in bytes as the kernel counts them.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReceiveQueue {
    used: usize,
    size: usize,
}

impl ReceiveQueue {
    /// Counts a datagram of this length in, if it is sure to fit. Returns whether it is.
    pub fn admit(&mut self, len: usize) -> bool {
        // The kernel rounds a buffer of up to 16 KiB up to a power of two, with its headers and bookkeeping.
        let cost = len + len.min(16 << 10) + 1_280;
        let fits = self.used + cost <= self.size || (self.used == 0 && self.size > 0);
        self.used += if fits { cost } else { 0 };
        fits
    }
}

impl Socket {
    /// The queue in which a datagram from this socket to `to` would end. It is known only if `to` is a loopback
    /// address at which something listens, and the kernel has `CONFIG_INET_UDP_DIAG`. It needs no privilege.
    pub fn receive_queue_at(&self, to: SocketAddr) -> Option<ReceiveQueue> {
        if !to.ip().is_loopback() {
            return None;
        }
        // `inet_diag_req_v2`: the family, the protocol, what to show, the states, and the socket's id.
        let family = if to.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
        let show = 1 << (INET_DIAG_SKMEMINFO - 1);
        let mut request = Body(vec![family as u8, libc::IPPROTO_UDP as u8, show, 0]);
        request.0.extend(u32::MAX.to_ne_bytes());
        let ends = [self.local_addr(), to];
        request.0.extend(ends.map(|it| it.port().to_be_bytes()).concat());
        for end in ends {
            match end.ip() {
                IpAddr::V4(ip) => request.0.extend(ip.octets().into_iter().chain([0; 12])),
                IpAddr::V6(ip) => request.0.extend(ip.octets()),
            }
        }
        // Any interface, and no cookie.
        request.0.extend([0, u32::MAX, u32::MAX].map(u32::to_ne_bytes).concat());
        let mut queue = None;
        let read = |socket: Body<&[u8]>| {
            let memory =
                socket.attribute_after(FIXED_PART, INET_DIAG_SKMEMINFO).unwrap_or_default();
            queue = u32_at(memory, 0).zip(u32_at(memory, 4));
        };
        // After an error it is closed, since it may still hold an answer.
        let kept = NETLINK.take();
        let mut netlink = kept.or_else(|| Netlink::open_for(libc::NETLINK_SOCK_DIAG).ok())?;
        netlink.ask(SOCK_DIAG_BY_FAMILY, 0, &request, read).ok()?;
        NETLINK.set(Some(netlink));
        queue.map(|(used, size)| ReceiveQueue { used: used as usize, size: size as usize })
    }
}

//! Holds back datagrams for peers on the local link that do not answer ARP or neighbour discovery.
//!
//! The kernel would only queue them, and after three seconds answer each with an ICMP error. It does
//! that in a timer on the sending thread's CPU. With 1,000 dead peers, that stops the thread for
//! 60 ms or more (`journal/isolation.md`).
//!
//! The kernel's neighbour table is asked, because silence is not enough: a peer whose datagrams are
//! lost on the way back must still get ours.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

use crate::Socket;
use crate::netlink::{Body, FIXED_PART, Netlink, u16_at};

/// How often the table is read while any peer is unreachable, in nanoseconds. Reading 1,000 entries
/// takes about 0.4 ms.
const REFRESH_EVERY: u64 = 200_000_000;

/// The offset of `ndm_state` in `ndmsg`.
const STATE_OFFSET: usize = 8;

/// It is empty, and costs nothing, until [`refresh`](Self::refresh) is first called.
#[derive(Debug, Default)]
pub(crate) struct UnreachablePeers {
    peers: HashMap<IpAddr, State>,
    refresh_at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// The kernel is asking for the peer's link-layer address.
    Resolving,
    /// The kernel has given up. One datagram is let through, to make it ask again.
    Failed,
}

impl UnreachablePeers {
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// Reads the neighbour table, unless it was read recently.
    pub fn refresh(&mut self, now: u64) {
        if now < self.refresh_at {
            return;
        }
        self.refresh_at = now + REFRESH_EVERY;
        let earlier = std::mem::take(&mut self.peers);
        // Without the table nothing is held back, which costs only time.
        let result = read_neighbours(|address, state| {
            if state & libc::NUD_INCOMPLETE != 0 {
                self.peers.insert(address, State::Resolving);
            } else if state & libc::NUD_FAILED != 0 && earlier.contains_key(&address) {
                self.peers.insert(address, State::Failed);
            }
        });
        result.ok();
    }

    /// Whether to send a datagram to `address`.
    pub fn admits(&mut self, address: IpAddr) -> bool {
        let state = self.peers.get_mut(&address);
        state.is_none_or(|state| std::mem::replace(state, State::Resolving) == State::Failed)
    }

    /// Records that a datagram has come from `address`.
    pub fn heard(&mut self, address: IpAddr) {
        self.peers.remove(&address);
    }
}

/// Whether the kernel knows the link-layer address of the host or router that a datagram goes to first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NextHop {
    /// It does, so it has sent what waited for that.
    Known,
    /// It is asking, and holds the datagrams meanwhile.
    Resolving(Neighbour),
    /// It has given up, and has dropped whatever waited for this neighbour.
    Failed(Neighbour),
    /// It has no entry or no route, or could not be asked. That says nothing about what waited.
    Unknown,
}

/// An address names a neighbour only together with its interface: many routers are `fe80::1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Neighbour {
    /// The interface's index.
    pub interface: u32,
    /// The address on that link.
    pub address: IpAddr,
}

impl NextHop {
    /// Asks the kernel about the way to `to`, from the address `from` of this host. It needs Linux 5.0.
    pub fn towards(to: SocketAddr, from: Option<IpAddr>) -> Self {
        Self::read(to, from).unwrap_or(Self::Unknown)
    }

    fn read(to: SocketAddr, from: Option<IpAddr>) -> Option<Self> {
        let address = to.ip().to_canonical();
        let from = from.map(|it| it.to_canonical()).filter(|it| !it.is_unspecified());
        let (family, bits) =
            if address.is_ipv4() { (libc::AF_INET, 32) } else { (libc::AF_INET6, 128) };
        let mut request = Body(vec![family as u8, bits, from.map_or(0, |_| bits)]);
        request.0.resize(FIXED_PART, 0);
        request.push_address(libc::RTA_DST, address);
        from.into_iter().for_each(|from| request.push_address(libc::RTA_SRC, from));
        if let SocketAddr::V6(to) = to
            && to.ip().is_unicast_link_local()
        {
            request.push(libc::RTA_OIF, &to.scope_id().to_ne_bytes());
        }
        let (mut netlink, mut neighbour, mut state) = (Netlink::open().ok()?, None, None);
        let read_route = |route: Body<&[u8]>| {
            let address = route.address(libc::RTA_GATEWAY).unwrap_or(address);
            neighbour =
                route.number(libc::RTA_OIF).map(|interface| Neighbour { interface, address });
        };
        netlink.ask(libc::RTM_GETROUTE, 0, &request, read_route).ok()?;
        let neighbour = neighbour?;

        // `ndmsg`: the family, padding, the interface, and fields that a question leaves empty.
        let mut request = Body(vec![family as u8, 0, 0, 0]);
        request.0.extend(neighbour.interface.to_ne_bytes());
        request.0.resize(FIXED_PART, 0);
        request.push_address(libc::NDA_DST, neighbour.address);
        netlink
            .ask(libc::RTM_GETNEIGH, 0, &request, |it| state = u16_at(it.0, STATE_OFFSET))
            .ok()?;
        Some(match state? {
            libc::NUD_NONE => Self::Unknown,
            libc::NUD_INCOMPLETE => Self::Resolving(neighbour),
            libc::NUD_FAILED => Self::Failed(neighbour),
            _ => Self::Known,
        })
    }
}

impl Socket {
    /// Whether the kernel still has a datagram that this socket has sent. It may wait for the
    /// [next hop](NextHop), or only for the device.
    pub fn has_unsent(&self) -> bool {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the call writes one integer. For a socket, `TIOCOUTQ` is `SIOCOUTQ`.
        self.with_sender(|it| unsafe { libc::ioctl(it.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) });
        bytes > 0
    }
}

/// Calls `visit` with the address and the `NUD_*` state of each IPv4 and IPv6 neighbour.
fn read_neighbours(mut visit: impl FnMut(IpAddr, u16)) -> io::Result<()> {
    let request = Body(vec![0; FIXED_PART]);
    Netlink::open()?.ask(libc::RTM_GETNEIGH, libc::NLM_F_DUMP, &request, |body| {
        if let Some((address, state)) =
            body.address(libc::NDA_DST).zip(u16_at(body.0, STATE_OFFSET))
        {
            visit(address, state);
        }
    })
}

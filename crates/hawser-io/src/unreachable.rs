//! Holds back datagrams for peers on the local link that do not answer ARP or neighbour discovery.
//!
//! The kernel would only queue them, and after three seconds answer each with an ICMP error. It does
//! that in a timer on the sending thread's CPU. With 1,000 dead peers, that stops the thread for
//! 60 ms or more (`journal/isolation.md`).
//!
//! The kernel's neighbour table is asked, because silence is not enough: a peer whose datagrams are
//! lost on the way back must still get ours.

use std::collections::HashMap;
use std::io::{self, Read};
use std::net::IpAddr;

use socket2::{Domain, Protocol, Socket, Type};

/// How often the table is read while any peer is unreachable, in nanoseconds. Reading 1,000 entries
/// takes about 0.4 ms.
const REFRESH_EVERY: u64 = 200_000_000;

/// The sizes of `nlmsghdr`, `ndmsg` and `rtattr`. See rtnetlink(7).
const MESSAGE_HEADER: usize = 16;
const NEIGHBOUR_HEADER: usize = 12;
const ATTRIBUTE_HEADER: usize = 4;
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

/// Calls `visit` with the address and the `NUD_*` state of each IPv4 and IPv6 neighbour.
fn read_neighbours(mut visit: impl FnMut(IpAddr, u16)) -> io::Result<()> {
    let protocol = Protocol::from(libc::NETLINK_ROUTE);
    let mut socket =
        Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM.nonblocking(), Some(protocol))?;
    let mut request = [0; MESSAGE_HEADER + NEIGHBOUR_HEADER];
    request[..4].copy_from_slice(&((MESSAGE_HEADER + NEIGHBOUR_HEADER) as u32).to_ne_bytes());
    request[4..6].copy_from_slice(&libc::RTM_GETNEIGH.to_ne_bytes());
    request[6..8].copy_from_slice(&((libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16).to_ne_bytes());
    socket.send(&request)?;

    // The kernel writes each part of the dump during the call before, so no read has to wait.
    let mut buffer = vec![0; 32 << 10];
    loop {
        let len = socket.read(&mut buffer)?;
        let message_len = |header: &[u8]| Some(u32::from_ne_bytes(*header.first_chunk()?) as usize);
        for message in records(&buffer[..len], MESSAGE_HEADER, message_len) {
            // The dump ends with `NLMSG_DONE`, or with `NLMSG_ERROR`.
            if u16_at(message, 4) != Some(libc::RTM_NEWNEIGH) {
                return Ok(());
            }
            if let Some((address, state)) = parse_neighbour(&message[MESSAGE_HEADER..]) {
                visit(address, state);
            }
        }
    }
}

fn parse_neighbour(body: &[u8]) -> Option<(IpAddr, u16)> {
    let attribute_len = |header: &[u8]| u16_at(header, 0).map(usize::from);
    let mut attributes = records(body.get(NEIGHBOUR_HEADER..)?, ATTRIBUTE_HEADER, attribute_len);
    let bytes = &attributes.find(|it| u16_at(it, 2) == Some(libc::NDA_DST))?[ATTRIBUTE_HEADER..];
    let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    let address = v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?;
    Some((address, u16_at(body, STATE_OFFSET)?))
}

/// Splits netlink messages or attributes. Each starts with its length, and is padded to four bytes.
fn records(
    mut bytes: &[u8],
    header_len: usize,
    len_of: impl Fn(&[u8]) -> Option<usize>,
) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let record = bytes.get(..len_of(bytes).filter(|&len| len >= header_len)?)?;
        bytes = bytes.get(record.len().next_multiple_of(4)..).unwrap_or_default();
        Some(record)
    })
}

fn u16_at(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

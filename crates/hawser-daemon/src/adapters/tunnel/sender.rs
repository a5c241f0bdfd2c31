//! Which socket of a console's host has sent a UDP datagram.
//!
//! UDP shows neither an open nor a close, and the kernel gives a closed socket's port to the next. So the console asks
//! its kernel, and tells the crane in a *mark*: eight bytes after the end of the IP packet. A crane that does not know
//! marks passes them to its host, which ignores them as a link's padding.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::LazyLock;

use etherparse::LaxNetSlice;
use hawser_io::{HostSocket, boot_id, ends_before_nat};

/// A mark has these bytes, and then the sender.
const MAGIC: [u8; 4] = *b"sock";
pub(super) const MARK_LEN: usize = 8;

/// A socket. Its lowest bit says that it is connected.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Sender(pub NonZeroU32);

impl Sender {
    /// A socket that was closed before its datagram was read. It can repeat nothing.
    pub const CLOSED: Self = Self(NonZeroU32::new(u32::MAX - 1).unwrap());

    /// The socket that would get the answers to a datagram with this source and destination. The source must be this host.
    pub fn find([source, destination]: [SocketAddr; 2], device: u32) -> Option<Self> {
        Self::of(HostSocket::receiving_through(device, destination, source).ok()?)
    }

    /// Whether a socket is open whose datagrams NAT may have given this source and destination. It is not
    /// [found](Self::find), since it has other addresses. One with just these has been opened since the search.
    pub fn may_be_translated(ends @ [source, destination]: [SocketAddr; 2]) -> bool {
        let Ok(before) = ends_before_nat(ends) else { return true };
        if before != ends {
            return !HostSocket::all_at(before[0].port()).is_ok_and(|all| all.is_empty());
        }
        // A NAT without state leaves no entry.
        let may_be = |[own, peer]: [SocketAddr; 2]| {
            let is_routed = !own.ip().is_unspecified() && !own.ip().is_loopback();
            let has_other_peer = peer.port() != 0 && peer != destination;
            is_routed
                && own.is_ipv4() == source.is_ipv4()
                && (own.ip() != source.ip() || has_other_peer)
        };
        HostSocket::all_ends_at(source.port()).map_or(true, |all| all.into_iter().any(may_be))
    }

    /// The [identities](Self::identity) of all that are open.
    pub fn all() -> Option<HashSet<Self>> {
        let all = HostSocket::all_at(0).ok()?;
        Some(all.into_iter().filter_map(Self::of).map(Self::identity).collect())
    }

    fn of(HostSocket { cookie, is_connected }: HostSocket) -> Option<Self> {
        // Each host counts its cookies from one after each boot.
        static BOOT: LazyLock<u32> = LazyLock::new(|| boot_id().unwrap_or_default() as u32);
        NonZeroU32::new((cookie ^ *BOOT) << 1 | u32::from(is_connected)).map(Self)
    }

    /// Whether it serves one flow only, which then lasts as long as it does.
    pub fn is_connected(self) -> bool {
        self.0.get() & 1 != 0
    }

    /// What stays the same when it connects.
    pub fn identity(self) -> Self {
        Self(self.0 | 1)
    }

    /// Whether it may still have this port, which it may share with others.
    pub fn may_be_at(self, port: u16) -> bool {
        let is_same = |it| Self::of(it).map(Self::identity) == Some(self.identity());
        HostSocket::all_at(port).map_or(true, |all| all.into_iter().any(is_same))
    }

    pub fn mark(self, packet: &[u8]) -> Vec<u8> {
        [packet, &MAGIC, &self.0.get().to_be_bytes()].concat()
    }

    /// Parts a packet from its mark, if it has one. `net` is its [slice](super::segment::slice).
    pub fn unmark<'a>(net: &LaxNetSlice<'a>, packet: &'a [u8]) -> Option<(&'a [u8], Self)> {
        let (rest, &sender) = packet.split_last_chunk()?;
        let bare = rest.strip_suffix(&MAGIC)?;
        let is_after = net.ip_payload_ref()?.payload.as_ptr_range().end == bare.as_ptr_range().end;
        is_after.then_some((bare, Self(NonZeroU32::new(u32::from_be_bytes(sender))?)))
    }
}

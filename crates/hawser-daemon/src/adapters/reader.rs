//! What the kernel shows of the socket that an outlet sends to.
//!
//! It is asked before each batch, since an application may start, stall or restart at any time. The lack of an ICMP error
//! shows nothing: a host that steers its packets to other cores makes that error only after the send has returned.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use hawser_io::{Carrier, GroupMembers, Outgoing, ReceiveQueue, Socket};
use hawser_proto::{Time, TimeDelta};

use super::outlet::{is_own, route};
use super::source_for;

/// An address may come to this host, or leave it.
const ADDRESSES_LAST: TimeDelta = TimeDelta::from_secs(1);

thread_local! {
    /// For each recent destination that is this host, the source of its route. And until when that is believed.
    static SOURCES: RefCell<(HashMap<IpAddr, Option<IpAddr>>, Time)> = RefCell::default();
    /// One for each group that a file has named, and each interface that it has had.
    static CARRIERS: RefCell<HashMap<(SocketAddr, Option<u32>), Carrier>> = RefCell::default();
    static MEMBERS: RefCell<GroupMembers> = RefCell::default();
}

#[derive(Clone, Copy)]
pub(super) enum Reader {
    /// A socket of this host. A firewall or a NAT rule may yet keep the datagram from it.
    Found(ReceiveQueue),
    /// Nothing listens at this loopback address.
    Absent,
    /// The address is this host's, but no socket is seen. There may be one behind a NAT rule,
    /// or the kernel may show none at all.
    Unseen,
    /// Another host, or a group.
    Elsewhere,
}

impl Reader {
    pub fn of(socket: &Socket, mut datagram: Outgoing<'_>) -> Self {
        let ip = datagram.to.ip().to_canonical();
        if !ip.is_loopback() {
            let Some(source) = (!ip.is_multicast()).then(|| own_source(datagram.to)).flatten()
            else {
                return Self::Elsewhere;
            };
            // The source chooses among sockets that share a port. For a host's second address, it is the first.
            if socket.local_addr().ip().is_unspecified() {
                datagram.from.get_or_insert(source);
            }
        }
        match socket.receive_queue_for(datagram) {
            Ok(Some(queue)) => Self::Found(queue),
            Ok(None) if ip.is_loopback() => Self::Absent,
            _ => Self::Unseen,
        }
    }

    pub fn queue(self) -> Option<ReceiveQueue> {
        if let Self::Found(queue) = self { Some(queue) } else { None }
    }

    /// The kernel's name for the socket, or zero if none is seen.
    pub fn cookie(self) -> u32 {
        self.queue().map_or(0, |it| it.cookie)
    }

    /// The same once its application has read all.
    pub fn emptied(self) -> Self {
        self.queue().map_or(self, |it| Self::Found(it.emptied()))
    }

    /// Whether the socket has dropped a datagram since this was found.
    pub fn has_dropped(self, socket: &Socket, datagram: Outgoing<'_>) -> bool {
        let Some(before) = self.queue() else { return false };
        Self::of(socket, datagram).queue().is_some_and(|it| it.drops != before.drops)
    }

    /// How many of the datagrams with these lengths to send: those that are sure to fit, or all if that is not known.
    pub fn room_for(self, lengths: impl Iterator<Item = usize>) -> usize {
        self.queue().map_or(usize::MAX, |mut it| lengths.take_while(|&len| it.admit(len)).count())
    }
}

/// Whether what is sent to this group is known not to leave the host.
pub(super) fn is_cut_off(socket: &Socket, mut group: SocketAddr, index: Option<u32>) -> bool {
    group.set_port(0);
    CARRIERS.with_borrow_mut(|all| {
        all.entry((group, index)).or_default().is_missing(socket, group, index)
    })
}

/// How many sockets of this host have joined a multicast group, as of a moment ago.
pub(super) fn members_of(group: IpAddr) -> Option<u32> {
    MEMBERS.with_borrow_mut(|it| it.count(group))
}

/// The address that the kernel sends from, if the destination is this host.
fn own_source(address: SocketAddr) -> Option<IpAddr> {
    SOURCES.with_borrow_mut(|(known, until)| {
        let now = hawser::now();
        if now >= *until {
            known.clear();
            *until = now + ADDRESSES_LAST;
        }
        let source = || route(source_for(address), address).unwrap_or(address.ip());
        *known.entry(address.ip()).or_insert_with(|| is_own(address).then(source))
    })
}

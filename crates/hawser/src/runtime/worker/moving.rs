//! A worker's part in moving a peer to another worker.
//!
//! 1. The connection takes sockets of its own, and uses the shared ones until its relays have answered on those.
//! 2. It moves with its sockets and its streams' descriptors, in which datagrams and messages wait meanwhile.
//! 3. It changes to the new worker's shared sockets, as in the first step.

use hawser_proto::{Connection, TimeDelta};
use hawser_worker::{ConnectionHandle, Moving};

use super::{Host, Worker};
use crate::runtime::adapter::{Luggage, PeerKey};
use crate::runtime::clock::now;
use crate::runtime::peer::{Key, Peer};
use crate::runtime::placement::Usage;
use crate::runtime::sockets::{Listing, OwnSocket, Sharing};

/// So many bytes on the paths cost about as much as one more message.
const BYTES_PER_RECORD: u64 = 1_400;

/// A peer between two workers.
pub(in crate::runtime) struct Traveller {
    connection: Moving,
    sockets: Vec<OwnSocket>,
    listings: Vec<Listing>,
    peer: Peer,
    /// One for each adapter.
    luggage: Vec<Luggage>,
}

impl Worker {
    pub fn usage(&self) -> Usage {
        let connections = self.host.peers.iter().map(|(handle, peer)| {
            let connection = self.endpoint.connection(handle);
            (peer.key(), (records(connection), self.can_move(handle, peer)))
        });
        let processor_time = TimeDelta::from_nanos(hawser_io::processor_time());
        Usage { processor_time, connections: connections.collect() }
    }

    fn can_move(&self, handle: ConnectionHandle, peer: &Peer) -> bool {
        let connection = self.endpoint.connection(handle);
        peer.former_sockets.is_empty()
            && peer.can_move(&self.host.adapters)
            && connection.can_change_sockets()
            && connection.sockets().all(|slot| self.host.sockets.connects(slot))
    }

    /// The first step. Returns false if the peer cannot move.
    pub fn prepare_move(&mut self, key: Key) -> bool {
        let movable = |&it: &ConnectionHandle| self.can_move(it, self.host.peers.get(it));
        self.find(key).filter(movable).is_some_and(|it| self.change_sockets(it, Sharing::Own))
    }

    /// The second step, if the peer is ready for it.
    pub fn take_peer(&mut self, key: Key) -> Option<Traveller> {
        let handle = self.find(key)?;
        self.release_former_sockets();
        let slots = Vec::from_iter(self.endpoint.connection(handle).sockets());
        if !self.can_move(handle, self.host.peers.get(handle))
            || !slots.iter().all(|&slot| self.host.sockets.is_own(slot))
        {
            return None;
        }
        let Host { adapters, sockets, peers, .. } = &mut self.host;
        let peer = peers.place(handle).take()?;
        let sockets = slots.into_iter().map(|slot| sockets.take(slot, &adapters.poller)).collect();
        let luggage = peer.pack(adapters);
        let listings = self.host.listings.remove(&key).expect("the peer was here");
        Some(Traveller { connection: self.endpoint.take(handle), sockets, listings, peer, luggage })
    }

    /// Ends the second step, and begins the third.
    pub fn put_peer(
        &mut self,
        Traveller { connection, sockets, listings, mut peer, luggage }: Traveller,
    ) {
        self.host.listings.insert(peer.key(), listings);
        let Host { adapters, sockets: own, peers, .. } = &mut self.host;
        let slots = Vec::from_iter(sockets.into_iter().map(|it| own.put(it, &adapters.poller)));
        let handle = self.endpoint.put(now(), connection, &slots);
        peer.unpack(PeerKey(handle.0 as u32), luggage, adapters, &mut self.waiting);
        *peers.place(handle) = Some(peer);
        self.change_sockets(handle, Sharing::Shared);
    }

    /// The third step, for a peer that stays after all.
    pub fn share_sockets(&mut self, key: Key) {
        self.find(key).into_iter().for_each(|it| _ = self.change_sockets(it, Sharing::Shared));
    }

    /// Returns false, and changes nothing, if a socket cannot be opened or shared.
    fn change_sockets(&mut self, handle: ConnectionHandle, sharing: Sharing) -> bool {
        let Host { adapters, sockets, .. } = &mut self.host;
        let old = Vec::from_iter(self.endpoint.connection(handle).sockets());
        let Ok(new) = sockets.acquire_like(&old, sharing, &adapters.poller) else { return false };
        self.endpoint.change_sockets(now(), handle, &new);
        self.leave_sockets(handle, old);
        true
    }

    /// Gives up sockets that a connection has had, as soon as it has settled on its new ones.
    pub(super) fn leave_sockets(&mut self, handle: ConnectionHandle, old: Vec<usize>) {
        if self.endpoint.connection(handle).has_settled() {
            return self.host.sockets.release(&old);
        }
        self.host.peers.get_mut(handle).former_sockets.extend(old);
        self.settling.push(handle);
    }

    pub(super) fn release_former_sockets(&mut self) {
        let Self { endpoint, host, settling, .. } = self;
        for handle in settling.extract_if(.., |it| endpoint.connection(*it).has_settled()) {
            host.sockets.release(&std::mem::take(&mut host.peers.get_mut(handle).former_sockets));
        }
    }
}

fn records(connection: &Connection) -> u64 {
    let (messages, bytes) = connection.traffic();
    messages.saturating_add(bytes / BYTES_PER_RECORD)
}

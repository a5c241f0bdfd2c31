//! Passes sockets from the streams that a reload stops to those that it starts at the same address.
//! The application's datagrams wait in the socket meanwhile, so each is sent or counted as refused.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use hawser::config::{PeerSettings, StreamSettings};
use hawser_io::{Options, Socket};
use parking_lot::Mutex;

/// Each adapter opens its sockets with its own options, so one cannot use another's.
#[derive(Default)]
pub(crate) struct Kept {
    pub one_way: KeptSockets,
    pub two_way: KeptSockets,
    pub parting: super::udp::Parting,
}

#[derive(Clone, Default)]
pub(crate) struct KeptSockets(Arc<Mutex<HashMap<SocketAddr, Option<Socket>>>>);

impl Kept {
    /// Keeps the sockets at which these peers listen when their streams stop, and closes all others.
    pub fn keep_only(&self, peers: &[PeerSettings]) {
        for (sockets, is_two_way) in [(&self.one_way, false), (&self.two_way, true)] {
            let streams = peers.iter().flat_map(|peer| &peer.streams);
            let own = streams.filter(|it| it.two_way_entry().is_some() == is_two_way);
            let (mut kept, addresses) =
                (sockets.0.lock(), own.flat_map(StreamSettings::listening_addresses));
            let wanted = addresses.map(|it| (it, kept.remove(&it).flatten())).collect();
            *kept = wanted;
        }
    }
}

impl KeptSockets {
    pub(super) fn take_or_bind(
        &self,
        address: SocketAddr,
        options: &Options,
    ) -> io::Result<Socket> {
        let socket = self.0.lock().get_mut(&address).and_then(Option::take);
        // After a boot, the address may come later than the service.
        let options = Options { free_bind: true, ..options.clone() };
        socket.map_or_else(|| Socket::bind(address, &options), Ok)
    }

    /// Closes the socket, unless it is to be kept.
    pub(super) fn offer(&self, socket: Socket) {
        if let Some(place) = self.0.lock().get_mut(&socket.local_addr()) {
            *place = Some(socket);
        }
    }
}

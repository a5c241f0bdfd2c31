//! The end at which the clients are. They all send to one socket, and get their replies from it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::{io, iter};

use hawser::now;
use hawser::runtime::clock::entropy;
use hawser_io::{Datagram, Socket};
use hawser_proto::Time;
use rustc_hash::FxHashMap;

use super::{DEFAULT_CLIENTS, IDLE_TIMEOUT};
use crate::adapters::caller::Caller;
use crate::adapters::intake::Intake;
use crate::adapters::kept::KeptSockets;
use crate::adapters::ledger::{Ledger, Message};
use crate::adapters::outlet::Outlet;

pub(super) struct Listener {
    pub socket: Socket,
    pub outlet: Outlet,
    pub clients: Clients,
}

pub(super) struct Clients {
    /// Each with the time of its last datagram, in either direction.
    by_id: FxHashMap<u64, (Caller, Time)>,
    ids: HashMap<Caller, u64>,
    /// Ids count up from a random number. So after a restart of this end, a reply for an old flow
    /// cannot reach another client.
    last_id: u64,
    most: usize,
}

impl Listener {
    pub fn bind(address: SocketAddr, most: Option<usize>, kept: &KeptSockets) -> io::Result<Self> {
        let socket = kept.take_or_bind(address, &Intake::gateway_options())?;
        let last_id = u64::from_be_bytes(*entropy()?.first_chunk().expect("it is longer"));
        let ((by_id, ids), most) = (Default::default(), most.unwrap_or(DEFAULT_CLIENTS));
        let clients = Clients { by_id, ids, last_id, most };
        Ok(Self { outlet: Outlet::new(&socket, address, None)?, socket, clients })
    }

    pub fn deliver(&mut self, id: u64, message: Message, reply: &[u8], ledger: &mut Ledger) {
        let Some((client, used_at)) = self.clients.by_id.get_mut(&id) else {
            return ledger.lose(message.seq);
        };
        *used_at = now();
        let datagram = client.answer(reply);
        self.outlet.send(&self.socket, iter::once((message, datagram)), ledger);
    }
}

impl Clients {
    /// The id of a request's flow. There is none for a new client if the entry is at its limit.
    pub fn admit(&mut self, request: &Datagram<'_>) -> Option<u64> {
        let client = Caller::of(request);
        let id = match self.ids.get(&client) {
            Some(&id) => id,
            None if self.ids.len() >= self.most => return None,
            None => {
                self.last_id = self.last_id.wrapping_add(1);
                *self.ids.entry(client).or_insert(self.last_id)
            }
        };
        self.by_id.insert(id, (client, now()));
        Some(id)
    }

    pub fn forget_idle(&mut self, now: Time) {
        for (_, (client, _)) in self.by_id.extract_if(|_, (_, at)| now - *at >= IDLE_TIMEOUT) {
            self.ids.remove(&client);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_minutes_of_silence_make_room_for_a_new_client() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), Some(2), &KeptSockets::default());
        let mut clients = listener.unwrap().clients;
        let from = |port: u16| {
            let (bytes, to, ecn, arrived, arrived_by, dropped_before, starts_run) =
                Default::default();
            let from = ([127, 0, 0, 1], port).into();
            Datagram { bytes, from, to, ecn, arrived, arrived_by, dropped_before, starts_run }
        };
        let ids = [1, 2, 3].map(|port| clients.admit(&from(port)));
        assert!(matches!(ids, [Some(first), Some(second), None] if first != second));
        clients.forget_idle(now() + IDLE_TIMEOUT / 2);
        assert_eq!([1, 2, 3].map(|port| clients.admit(&from(port))), ids);
        clients.forget_idle(now() + IDLE_TIMEOUT);
        assert!(!ids.contains(&clients.admit(&from(3))));
    }
}

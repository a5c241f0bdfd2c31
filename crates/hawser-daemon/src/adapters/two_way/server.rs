//! The end at which the server is. Each flow has a socket of its own, so the server sees each client as another port.
//!
//! A flow keeps its socket until it has been silent for two minutes, also if its epoch or its entry ends before that.
//! No other program can get the port meanwhile, and with it a late reply. If that leaves no room for a new client of a server
//! on loopback, an ended flow's port moves to an address that it has not had, and so serves that client.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::{io, iter};

use hawser::now;
use hawser_io::{Inbox, Options, Poller};
use hawser_proto::Time;
use rustc_hash::FxHashMap;

use super::IDLE_TIMEOUT;
use super::ports::{FlowSocket, PortShare, Ports};
use crate::adapters::intake::Intake;
use crate::adapters::ledger::{Ledger, Message};
use crate::adapters::outlet::Outlet;
use crate::adapters::source_for;

/// The receive buffer of each socket towards the server, in bytes.
const REPLY_BUFFER: usize = 256 << 10;

pub(super) struct Forwarder {
    pub server: SocketAddr,
    interface: Option<String>,
    /// Under the keys that their sockets have in the poller.
    pub flows: FxHashMap<u64, Flow>,
    /// The key of each id of this epoch. The peer chooses the ids, so the hash must withstand that.
    keys: HashMap<u64, u64>,
    /// The keys of the flows whose epoch has ended. Some may have closed since.
    ended: Vec<u64>,
    last_key: u64,
    most: Option<usize>,
    ports: Arc<Ports>,
    share: PortShare,
}

pub(super) struct Flow {
    /// There is none once its epoch has ended, since the id may then be another client's.
    pub id: Option<u64>,
    pub port: FlowSocket,
    pub outlet: Outlet,
    pub used_at: Time,
    /// It has a [stand-in](Ports::stand_in) address or port, which the server may not admit.
    pub has_stand_in: bool,
    /// It has an ended flow's port at a spare address, until there is room for one at the usual address.
    is_moved: bool,
}

impl Forwarder {
    pub fn new(
        server: SocketAddr,
        interface: Option<String>,
        most: Option<usize>,
        ports: Arc<Ports>,
    ) -> Self {
        let (flows, keys, ended, last_key) = Default::default();
        Self {
            server,
            interface,
            flows,
            keys,
            ended,
            last_key,
            most,
            ports,
            share: PortShare::new(most),
        }
    }

    /// Returns false if the request is a new client's, for which there is no room.
    pub fn deliver(
        &mut self,
        (id, request): (u64, &[u8]),
        message: Message,
        poller: &Poller,
        ledger: &mut Ledger,
    ) -> bool {
        let known = self.keys.get(&id).and_then(|key| self.flows.get(key));
        if known.is_some_and(|it| it.is_moved) && self.has_room(now()) {
            self.keys.remove(&id);
        }
        let has_room = self.keys.contains_key(&id) || self.admit(id, poller);
        let flow = self.keys.get(&id).and_then(|key| self.flows.get_mut(key));
        // Opening a socket takes time, and the receiver's own check came before it.
        match flow.filter(|_| now() <= message.valid_until) {
            Some(Flow { port, outlet, used_at, .. }) => {
                *used_at = now();
                outlet.send(
                    &port.socket,
                    iter::once((message, (self.server, request).into())),
                    ledger,
                );
            }
            None => ledger.lose(message.seq),
        }
        has_room
    }

    /// If no port is ready, there is room all the same. That has an alarm of its own.
    fn admit(&mut self, id: u64, poller: &Poller) -> bool {
        if self.most.is_some_and(|most| self.keys.len() >= most) {
            return false;
        }
        let has_room = self.has_room(now());
        let moved = if has_room { None } else { self.move_ended_port() };
        let has_room = has_room || moved.is_some();
        if has_room && let Ok(flow) = self.open(id, moved, poller) {
            self.keys.insert(id, self.last_key);
            self.flows.insert(self.last_key, flow);
            self.share.set_open(self.flows.len());
        }
        has_room || self.flows.is_empty()
    }

    fn has_room(&self, now: Time) -> bool {
        self.share.has_room(self.ports.inherited_count(now))
    }

    fn move_ended_port(&mut self) -> Option<FlowSocket> {
        if !Ports::has_spare_addresses(self.server) {
            return None;
        }
        let mut ended = iter::from_fn(|| self.ended.pop());
        let flow = ended.find_map(|key| self.flows.remove(&key))?;
        self.ports.move_on(flow.port, &socket_options()).ok()
    }

    fn open(&mut self, id: u64, moved: Option<FlowSocket>, poller: &Poller) -> io::Result<Flow> {
        let is_moved = moved.is_some();
        let has_stand_in = !is_moved && self.ports.needs_stand_ins(now());
        let port = match moved {
            Some(port) => port,
            None if has_stand_in => {
                self.ports.stand_in(self.server, self.flows.len(), &socket_options())?
            }
            None => self.ports.bind(source_for(self.server), &socket_options())?,
        };
        let outlet = Outlet::new(&port.socket, self.server, self.interface.as_deref())?;
        self.last_key += 1;
        poller.add(&port.socket, self.last_key)?;
        Ok(Flow { id: Some(id), port, outlet, used_at: now(), has_stand_in, is_moved })
    }

    pub fn end_epoch(&mut self) {
        self.keys.clear();
        self.flows.values_mut().for_each(|flow| flow.id = None);
        self.ended = self.flows.keys().copied().collect();
    }

    /// Discards the replies that wait for an entry that has gone, and returns how many.
    pub fn refuse_replies(&mut self, poller: &mut Poller, inbox: &mut Inbox) -> u64 {
        let mut count = 0;
        for key in poller.wait(Some(0)).unwrap_or_default() {
            let Some(Flow { port, outlet, .. }) = self.flows.get_mut(key) else { continue };
            port.socket.notices().for_each(drop);
            port.socket.audit_drops().ok();
            port.socket.recv(inbox).ok();
            let replies = inbox.iter().filter(|it| is_reply(it.from, self.server, outlet));
            count += replies.count() as u64 + inbox.dropped();
        }
        count
    }

    /// Call it often. It closes at most `most` sockets, and returns how many.
    pub fn forget_idle(&mut self, now: Time, most: usize) -> usize {
        self.flows.values_mut().for_each(|flow| flow.port.renew(now));
        let mut stand_ins = self.flows.values_mut().filter(|it| it.has_stand_in).peekable();
        if stand_ins.peek().is_some() && !self.ports.needs_stand_ins(now) {
            // The next request opens another flow. An answer to this one still finds its client.
            for flow in stand_ins {
                flow.has_stand_in = false;
                flow.id.and_then(|id| self.keys.remove(&id));
            }
        }
        // A reply that came while this process stood still must get its number.
        let is_idle = |_: &u64, it: &mut Flow| {
            now - it.used_at >= IDLE_TIMEOUT
                && (it.id.is_none() || !it.port.socket.buffers().has_unread)
        };
        let before = self.flows.len();
        for (key, flow) in self.flows.extract_if(is_idle).take(most) {
            let id = flow.id.filter(|id| self.keys.get(id) == Some(&key));
            id.and_then(|id| self.keys.remove(&id));
        }
        self.share.set_open(self.flows.len());
        before - self.flows.len()
    }
}

fn socket_options() -> Options {
    Options { buffer: REPLY_BUFFER, ..Intake::socket_options() }
}

/// The members of a group answer from their own addresses.
pub(super) fn is_reply(from: SocketAddr, server: SocketAddr, outlet: &Outlet) -> bool {
    outlet.is_to_group() || (from.ip(), from.port()) == (server.ip(), server.port())
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use hawser_proto::{Seq, TimeDelta};

    use super::*;

    struct Fixture {
        server: UdpSocket,
        forwarder: Forwarder,
        poller: Poller,
        ledger: Ledger,
        _state: tempfile::TempDir,
    }

    impl Fixture {
        fn new() -> Self {
            hawser_io::raise_file_limit().unwrap();
            hawser_testkit::isolate();
            hawser_testkit::outlast_boot();
            let server = UdpSocket::bind(hawser_testkit::reserve_address()).unwrap();
            server.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
            let (state, logger) =
                (tempfile::tempdir().unwrap(), crate::log::Log::new().0.logger.clone());
            let ports = Ports::open(Some(state.path()), logger).unwrap().into();
            let forwarder = Forwarder::new(server.local_addr().unwrap(), None, Some(150), ports);
            let (poller, ledger) = (Poller::new().unwrap(), Ledger::for_test());
            Self { server, forwarder, poller, ledger, _state: state }
        }

        fn deliver(&mut self, request: (u64, &[u8]), valid_until: Time) -> bool {
            let message = Message { seq: Seq(0), valid_until };
            self.forwarder.deliver(request, message, &self.poller, &mut self.ledger)
        }

        fn port_of(&mut self, id: u64) -> SocketAddr {
            assert!(self.deliver((id, b""), now() + IDLE_TIMEOUT));
            self.server.recv_from(&mut []).unwrap().1
        }
    }

    /// The same clients ask in each of six epochs, and the entry has sockets for two.
    fn serve_many_epochs(mut fixture: Fixture, started_at: Time) {
        let directory = tempfile::tempdir().unwrap();
        fixture.forwarder.ports = Ports::for_first_start(directory.path(), started_at).into();
        fixture.forwarder.share = PortShare::of_at_most(300);
        let mut used = std::collections::HashSet::new();
        for _ in 0..6 {
            for id in 0..150 {
                assert!(fixture.deliver((id, b""), now() + IDLE_TIMEOUT), "it has no room");
                assert!(used.insert(fixture.server.recv_from(&mut []).unwrap().1));
            }
            fixture.forwarder.end_epoch();
        }
    }

    #[test]
    fn ended_epochs_leave_room_for_new_clients_at_addresses_of_their_own() {
        serve_many_epochs(Fixture::new(), now());
    }

    #[test]
    fn ended_epochs_leave_room_where_no_address_is_spare() {
        let mut fixture = Fixture::new();
        fixture.server = UdpSocket::bind("[::1]:0").unwrap();
        fixture.server.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
        fixture.forwarder.server = fixture.server.local_addr().unwrap();
        hawser_testkit::known_bug("Z41", "it has no room", || {
            serve_many_epochs(fixture, now() - IDLE_TIMEOUT)
        });
    }

    #[test]
    fn a_request_that_has_run_out_is_not_sent_to_the_server() {
        let mut fixture = Fixture::new();
        fixture.deliver((1, b"old"), now() - TimeDelta::from_millis(1));
        fixture.deliver((1, b"new"), now() + IDLE_TIMEOUT);
        let mut bytes = [0; 3];
        fixture.server.recv(&mut bytes).unwrap();
        assert_eq!((&bytes, fixture.ledger.failures.lost), (b"new", 1));
    }

    #[test]
    fn a_flow_with_a_stand_in_gets_the_usual_address_after_two_minutes() {
        let (mut fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        fixture.forwarder.ports = Ports::for_first_start(directory.path(), now()).into();
        let first = fixture.port_of(1);
        fixture.forwarder.forget_idle(now(), 0);
        assert_eq!(fixture.port_of(1), first);

        let older = tempfile::tempdir().unwrap();
        fixture.forwarder.ports = Ports::for_first_start(older.path(), now() - IDLE_TIMEOUT).into();
        fixture.forwarder.forget_idle(now(), 0);
        let usual = source_for(fixture.forwarder.server).ip();
        assert_ne!(first.ip(), usual);
        assert_eq!(fixture.port_of(1).ip(), usual);
    }

    #[test]
    fn a_port_stays_bound_for_two_minutes_whatever_ends_and_few_close_at_a_time() {
        let (mut fixture, start) = (Fixture::new(), now());
        let mut used = Vec::from_iter((0..150).map(|id| fixture.port_of(id)));
        fixture.forwarder.end_epoch();
        used.extend((0..150).map(|id| fixture.port_of(id)));
        assert!(!fixture.deliver((150, b"one too many"), now() + IDLE_TIMEOUT));

        let is_free = |port: &SocketAddr| UdpSocket::bind(port).is_ok();
        let almost = start + IDLE_TIMEOUT - TimeDelta::from_millis(1);
        assert_eq!(fixture.forwarder.forget_idle(almost, usize::MAX), 0);
        assert!(!used.iter().any(is_free), "a port is free for anybody");
        let closed = [(); 3].map(|()| fixture.forwarder.forget_idle(now() + IDLE_TIMEOUT, 128));
        assert_eq!(closed, [128, 128, 44]);
        // The child of another test may have a copy of a socket for a moment.
        hawser_testkit::eventually("all are free", || used.iter().all(is_free));
        assert!(!used.contains(&fixture.port_of(1)));
    }
}

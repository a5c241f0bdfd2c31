//! What can be done to a world from outside: by the scenario's faults, or step by step by a test.

use std::net::SocketAddr;
use std::ops::Range;

use hawser_proto::{Connection, ConnectionConfig, Console, DropReason, Handover, Time};
use hawser_proto::{Obstacle, PeerKey, PrivateKey, TokenClaims};

use super::World;
use super::agenda::Step;
use super::end::EndHost;
use super::history::{Datagram, History, Tap};
use super::host::random_bytes;
use super::network::{Node, Route};
use crate::adversary::lies;
use crate::checker::Checker;
use crate::link::Bottlenecks;
use crate::scenario::{Action, Change, End, Scenario};
use crate::time::{MILLI, Nanos};

impl World {
    /// Adds what a fault needs from the start. The world holds the scenario's `streams`.
    pub(super) fn prepare(&mut self, action: &Action, streams: &Range<usize>) {
        match *action {
            Action::Rival { end, stream, generation, ref cut, takes }
                if streams.contains(&stream) =>
            {
                let rival = self.add_rival(stream - streams.start, end, generation);
                if takes {
                    self.make_console(rival);
                }
                for path in 0..self.scenario.paths.len() {
                    self.set_cut(rival, path, [cut.contains(&self.scenario.paths[path].name); 2]);
                }
            }
            Action::Lie { ref path, relay, .. } => {
                let path = self.scenario.path_index(path).expect("the scenario was checked");
                self.relays[self.network.relay_index(path, relay)].compromise();
            }
            _ => {}
        }
    }

    pub(super) fn apply(&mut self, step: Step) {
        tracing::debug!(ms = self.now.elapsed() / MILLI, ?step, "fault");
        match step {
            Step::End { stream, end, change } => {
                let ends = &mut self.connections[stream];
                let host = ends.hosts(end)[0];
                // A process may come back to its old ports, and to the datagrams in flight to them.
                if change == Change::Restart && ends.rng.bool() {
                    (0..self.scenario.paths.len()).for_each(|path| self.change_address(host, path));
                }
                self.change_end(host, change);
            }
            Step::Rival { stream, end, number, change } => {
                self.change_end(self.connections[stream].hosts(end)[number], change);
            }
            Step::Relay { path, relay, change } => {
                self.change_relay(self.network.relay_index(path, relay), change);
            }
            Step::Lie { path, relay, fault } => {
                let relay = self.network.relay_index(path, relay);
                let lie = fault.and_then(|index| match &self.scenario.faults[index].action {
                    Action::Lie { lie, .. } => lies::named(lie),
                    _ => None,
                });
                self.relays[relay].liar().set_lie(lie);
            }
            Step::Clock { stream, end, by } => {
                let host = self.connections[stream].hosts(end)[0];
                self.ends[host].step_wall_clock(by);
                self.drive_end(host);
            }
            Step::Address { stream, end, path } => {
                self.change_address(self.connections[stream].hosts(end)[0], path);
            }
        }
    }

    /// Kills, starts, pauses or wakes a relay.
    pub fn change_relay(&mut self, relay: usize, change: Change) {
        let host = &mut self.relays[relay];
        match change {
            Change::Kill => host.kill(&mut self.diagnostics),
            Change::Restart => host.start(),
            Change::Pause => host.host.pause(),
            Change::Wake => self.wake(Node::Relay(relay)),
        }
    }

    /// Makes a relay delay or drop what it sends from now on.
    pub fn make_sick(&mut self, relay: usize, sickness: super::Sickness) {
        self.network.sick.set(relay, sickness, self.scenario.seed);
    }

    /// Where the ends reach a relay.
    pub fn relay_address(&self, relay: usize) -> SocketAddr {
        self.network.relay_addresses[relay]
    }

    /// Kills, starts, pauses or wakes an end.
    pub fn change_end(&mut self, end: usize, change: Change) {
        let host = &mut self.ends[end];
        let streams = self.connections[host.connection].streams.clone();
        let held_a_path =
            change == Change::Kill && host.connection().is_some_and(|it| reaches_its_peer(it));
        for &stream in &streams {
            let checker = &mut self.streams[stream].checker;
            if held_a_path {
                checker.reaches_its_peer(host.peer());
            }
            checker.incident_at(self.now.elapsed(), host.peer(), change);
        }
        match change {
            Change::Kill => host.kill(&mut self.diagnostics),
            Change::Restart => match host.thread {
                Some(thread) => self.start_on_thread(thread, end),
                None => host.start(self.now.at),
            },
            Change::Pause => host.host.pause(),
            Change::Wake => {
                self.wake(Node::End(end));
                let EndHost { host, streams: ends, .. } = &mut self.ends[end];
                for (stream, end) in streams.into_iter().zip(ends) {
                    let clock = host.clock;
                    let Some(process) = host.running() else { break };
                    self.streams[stream].send_waiting(self.now, &clock, end, process.connection());
                }
            }
        }
        self.drive_end(end);
    }

    /// The application at a running `end` closes a stream. For the checker, closing a receiver is
    /// like killing it. A sender that is closed must still account for all its messages.
    pub fn close_stream(&mut self, end: usize, stream: usize) {
        let (host, stream) = (&mut self.ends[end], &mut self.streams[stream]);
        if host.end != stream.source {
            stream.checker.incident_at(self.now.elapsed(), host.peer(), Change::Kill);
        }
        host.close_stream(self.now.at, stream.place);
        self.drive_end(end);
    }

    /// The application at a running `end` adds a stream that it has closed. For the checker, that
    /// kills a sender that has not finished closing.
    pub fn add_stream(&mut self, end: usize, stream: usize) {
        let (host, stream) = (&mut self.ends[end], &mut self.streams[stream]);
        if host.end == stream.source && host.streams[stream.place].epoch.is_some() {
            stream.checker.incident_at(self.now.elapsed(), host.peer(), Change::Kill);
        }
        stream.checker.incident_at(self.now.elapsed(), host.peer(), Change::Restart);
        host.add_stream(self.now.at, stream.place);
        self.drive_end(end);
    }

    /// A paused process runs again. It reads its socket in batches, as a real one does.
    fn wake(&mut self, node: Node) {
        let (waiting, batch) = match node {
            Node::End(end) => (self.ends[end].wake(), self.ends[end].host.batch),
            Node::Relay(relay) => (self.relays[relay].host.wake(), self.relays[relay].host.batch),
        };
        for batch in waiting.chunks(batch) {
            for old in batch {
                _ = self.receive(node, old.arrived, old.route, &old.datagram);
            }
            self.drive(node);
        }
        self.drive(node);
    }

    /// Adds a host, not yet running, with a copy of the configuration of a connection's own end. Its
    /// hops are like that end's, but share no bottleneck with it and lose other datagrams.
    pub fn add_rival(&mut self, connection: usize, end: End, generation: u32) -> usize {
        let (host, own) = (self.ends.len(), &mut self.connections[connection]);
        let config = ConnectionConfig { generation, ..self.ends[own.hosts(end)[0]].config.clone() };
        let mut rival = EndHost::new(&self.scenario, connection, end, config, &mut own.rng);
        rival.place = own.hosts(end).len();
        own.hosts[end as usize].push(host);
        self.ends.push(rival);
        let reseeded = Scenario { seed: own.rng.u64(..), ..self.scenario.clone() };
        self.network.attach(&reseeded, own.number, end, &mut Bottlenecks::default());
        host
    }

    /// Gives a sender's rival a key and tokens of its own, and lists both senders as the receiver's consoles.
    fn make_console(&mut self, rival: usize) {
        let ends = &mut self.connections[self.ends[rival].connection];
        let (first, crane) = (ends.hosts(End::Sender)[0], ends.hosts(End::Receiver)[0]);
        let console = Console::new(1).expect("a crane may have eight");
        let key = PrivateKey::from_bytes(random_bytes(&mut ends.rng));
        self.ends[crane].config.peers.push(PeerKey { console, key: key.public() });
        for (end, standby) in [(first, false), (crane, false), (rival, true)] {
            self.ends[end].config.handover =
                Some(Handover { standby, take_waiting: true, ..Handover::default() });
        }
        let EndHost { config, is_to_take, .. } = &mut self.ends[rival];
        (config.key, config.peers[0].console, *is_to_take) = (key, console, true);
        for (index, path) in config.paths.iter_mut().enumerate() {
            if let hawser_proto::Route::Relays { token, .. } = &mut path.route {
                let secret = &self.relays[self.network.relay_index(index, 0)].config.secrets[0];
                *token = secret.issue(TokenClaims { console, ..token.claims() });
            }
        }
    }

    /// Tells the checkers if a fault has just made this console's command to take fail.
    pub(super) fn note_failed_take(&mut self, end: usize) {
        let Some(times) = self.ends[end].failed_take.take() else { return };
        if self.scenario.hinders_take(times.start - self.now.origin..self.now.elapsed()) {
            for &stream in &self.connections[self.ends[end].connection].streams {
                self.streams[stream].checker.take_repeated(self.now.elapsed());
            }
        }
    }

    /// Tells the checkers that consoles will hand the cranes over. They then leave it to the test to judge
    /// whether there was a reason for each hand-over.
    pub fn expect_handovers(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.checker.expect_handovers());
    }

    /// Gives a running console a command, such as [`Connection::take`].
    pub fn command<T>(
        &mut self,
        end: usize,
        command: impl FnOnce(&mut Connection, Time) -> T,
    ) -> T {
        let now = self.ends[end].host.clock.read(self.now.at);
        let outcome = command(self.ends[end].connection().expect("the end is running"), now);
        self.drive_end(end);
        outcome
    }

    /// Gives an end a new port on a path, as a NAT may, unless it listens there.
    pub fn change_address(&mut self, end: usize, path: usize) {
        self.network.change_address(end, path);
    }

    /// Cuts or repairs an end's hop on a path: the direction from the end, and that towards it.
    pub fn set_cut(&mut self, end: usize, path: usize, cut: [bool; 2]) {
        self.network.set_cut(end, path, cut);
    }

    /// Changes how an end reaches a path, as a reload of its configuration does.
    pub fn set_route(&mut self, end: usize, path: usize, route: hawser_proto::Route) {
        self.ends[end].set_route(self.now.at, path, route);
        if let Some(thread) = self.ends[end].thread {
            self.set_route_on_thread(thread, end, path);
        }
        self.drive_end(end);
    }

    /// Makes a stream's application send one message now.
    pub fn send(&mut self, stream: usize, len: usize) {
        self.offer(stream, len);
        self.drive_senders(stream);
    }

    /// From now on, a stream's messages have spent `age` of their deadline when they are sent, as at a switchboard.
    pub fn set_age(&mut self, stream: usize, age: Nanos) {
        self.streams[stream].age = age;
    }

    /// Puts a datagram straight into its addressee's socket, as an attacker next to it can.
    pub fn inject(&mut self, datagram: &Datagram) -> Result<(), DropReason> {
        let (route, bytes) = (Route::new(datagram.from, datagram.to), &datagram.bytes);
        let node = self.network.addressee(route, bytes).ok_or(DropReason::UnknownConnection)?;
        let outcome = self.receive(node, self.now.at, route, bytes);
        self.drive(node);
        outcome
    }

    /// Does everything that is due until the true time `until`.
    pub fn run_until(&mut self, until: Nanos) {
        while self.step(until) {}
    }

    /// The true time since the world was made.
    pub fn now(&self) -> Nanos {
        self.now.at
    }

    /// An end's present address on a path.
    pub fn address(&self, end: usize, path: usize) -> SocketAddr {
        self.network.address(end, path)
    }

    /// The checker of each stream.
    pub fn checkers(&self) -> impl Iterator<Item = &Checker> {
        self.streams.iter().map(|stream| &stream.checker)
    }

    /// Starts to keep a [`History`] and a [`Tap`].
    pub fn record(&mut self) {
        self.history = Some(History::default());
        let forwarded = vec![Vec::new(); self.relays.len()];
        self.network.tap = Some(Tap { forwarded, ..Tap::default() });
    }

    /// What the applications have seen. Panics unless the world [records](Self::record).
    pub fn history(&self) -> &History {
        self.history.as_ref().expect("the world records")
    }

    /// What the network has carried. Panics unless the world [records](Self::record).
    pub fn tap(&self) -> &Tap {
        self.network.tap.as_ref().expect("the world records")
    }

    /// The same, to start or take a capture.
    pub fn tap_mut(&mut self) -> &mut Tap {
        self.network.tap.as_mut().expect("the world records")
    }
}

/// Whether a relay, or the other end itself, has let this end in on a path where its peer is.
fn reaches_its_peer(connection: &Connection) -> bool {
    connection.stats().paths.iter().any(|path| path.obstacle.is_none_or(|it| it > Obstacle::Taken))
}

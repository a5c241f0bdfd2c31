//! The hosts and links of some streams, on one clock, and the loop that moves that clock on.
//!
//! ```text
//! Stream (traffic, checker) -> EndHost -> its hop -> RelayHost -> the other end's hop -> EndHost
//! ```
//!
//! All streams of a world share its relays. A stream holds only what its applications do. The
//! streams of one connection share the hosts at its ends. The hosts own the protocol's state, the clocks and the hops.
//!
//! [`run`](crate::run) plays a scenario from start to end. A test that needs more than a scenario can
//! say makes a [`World`] itself, changes its hosts, and moves it on step by step.

mod agenda;
mod applications;
mod clock;
mod config;
mod control;
mod diagnostics;
mod disk;
mod end;
mod history;
mod host;
mod network;
mod processor;
mod relay;
mod sick_relays;
mod stream;
mod thread;
mod timers;

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use hawser_proto::{DropReason, Outbox};
use tracing::span::EnteredSpan;

use self::agenda::{Step, agenda};
use self::applications::Applications;
pub use self::clock::{Clock, UNIX_START};
use self::config::Provisioner;
pub use self::diagnostics::{Diagnostics, PathDiagnostics};
pub use self::disk::Disk;
pub use self::end::EndHost;
pub use self::history::{Datagram, Forwarded, History, SentMessage, Tap, ToldEvent};
pub use self::host::Host;
use self::host::Waiting;
use self::network::{Arrivals, Network, Node, Route};
pub use self::relay::RelayHost;
pub use self::sick_relays::Sickness;
use self::stream::Stream;
use self::thread::Thread;
use self::timers::{NEVER, Timers};
use crate::checker::Verdict;
use crate::link::{Bottlenecks, Wire};
use crate::scenario::{Change, DRIVER_TIMEOUT, End, Scenario};
use crate::time::{MILLI, Nanos};

/// The interval at which relays free their expired state.
const SWEEP: Nanos = 100 * MILLI;
/// How soon an end is woken if it asks for a time that has already come.
const SPIN: Nanos = 10_000;

/// Some consecutive main streams of a scenario, their `also` streams, and everything that they touch.
pub struct World {
    scenario: Scenario,
    now: Now,
    /// One for each main stream.
    connections: Vec<Ends>,
    /// The main streams, and then the `also` streams of each in turn.
    streams: Vec<Stream>,
    /// The sender and the receiver of each main stream in turn, and then any rivals.
    pub ends: Vec<EndHost>,
    /// Path by path.
    pub relays: Vec<RelayHost>,
    /// The threads that ends share, if the scenario has any.
    threads: Vec<Thread>,
    network: Network,
    /// The faults on hosts that are still to come, the last first.
    agenda: Vec<(Nanos, Step)>,
    /// When each end wants to be woken.
    wakeups: Timers,
    /// When each shared thread has something to do.
    thread_wakeups: Timers,
    /// When each relay has a packet to send.
    relay_wakeups: Timers,
    /// When each stream's application sends next.
    sends: Timers,
    next_sweep: Nanos,
    diagnostics: Diagnostics,
    history: Option<History>,
    arrivals: Arrivals,
}

/// The hosts and the streams of one connection.
struct Ends {
    /// The number of its main stream in the scenario.
    number: usize,
    /// The world's hosts at each end, in the order of `end as usize`: its own, then any rivals.
    hosts: [Vec<usize>; 2],
    /// The places of its streams in the world, the main stream first.
    streams: Vec<usize>,
    /// Decides whether a restarted end gets new ports.
    rng: Rng,
}

impl Ends {
    fn hosts(&self, end: End) -> &[usize] {
        &self.hosts[end as usize]
    }
}

/// True time, which no host can read. It counts from the creation of the world.
#[derive(Clone, Copy, Debug)]
struct Now {
    at: Nanos,
    /// When the scenario's clock started; [`NEVER`] until then.
    origin: Nanos,
}

impl Now {
    /// The scenario's time, which is zero before its start.
    fn elapsed(self) -> Nanos {
        self.at.saturating_sub(self.origin)
    }
}

impl World {
    /// A world in which nothing runs yet.
    pub fn new(scenario: &Scenario, streams: Range<usize>) -> Self {
        let mut world = Self {
            scenario: scenario.clone(),
            now: Now { at: 0, origin: NEVER },
            connections: Vec::new(),
            streams: Vec::new(),
            ends: Vec::new(),
            relays: Vec::new(),
            network: Network::new(scenario),
            agenda: agenda(scenario, streams.clone()),
            wakeups: Timers::default(),
            threads: Vec::new(),
            thread_wakeups: Timers::default(),
            relay_wakeups: Timers::default(),
            sends: Timers::default(),
            history: None,
            next_sweep: SWEEP,
            diagnostics: Diagnostics::default(),
            arrivals: Arrivals::default(),
        };
        let provisioner = Provisioner::new(scenario, streams.start);
        let mut rng = scenario.seed_for("hosts", streams.start).rng();
        for path in 0..scenario.paths.len() {
            let host = |&address| RelayHost::new(path, address, provisioner.relay(path), &mut rng);
            world.relays.extend(world.network.pool(path).iter().map(host));
        }
        world.relays.iter_mut().for_each(|relay| relay.thread_keys = scenario.relay_thread);
        let mut bottlenecks = Bottlenecks::default();
        for number in streams.clone() {
            let (connection, ends) = (world.connections.len(), world.ends.len());
            let configs = provisioner.ends(number, &world.network, [ends, ends + 1]);
            for (end, config) in End::BOTH.into_iter().zip(configs) {
                world.ends.push(EndHost::new(scenario, connection, end, config, &mut rng));
                world.network.attach(scenario, number, end, &mut bottlenecks);
            }
            let hosts = [vec![ends], vec![ends + 1]];
            world.connections.push(Ends { number, hosts, streams: Vec::new(), rng: rng.clone() });
            rng = rng.fork();
        }
        let mut all: Vec<_> = streams.clone().flat_map(|main| scenario.streams_of(main)).collect();
        all.sort_by_key(|stream| stream.also.is_some());
        for (index, stream) in all.into_iter().enumerate() {
            let connection = stream.main - streams.start;
            world.connections[connection].streams.push(index);
            world.streams.push(Stream::new(scenario, stream, index, connection));
        }
        scenario.faults.iter().for_each(|fault| world.prepare(&fault.action, &streams));
        world.share_threads();
        world
    }

    /// Brings the streams up, plays the scenario, and waits for the last losses to be numbered.
    pub(crate) fn play(mut self) -> Played {
        (0..self.relays.len()).for_each(|relay| self.change_relay(relay, Change::Restart));
        // The rivals come after the streams' own ends.
        (0..2 * self.connections.len()).for_each(|end| self.change_end(end, Change::Restart));
        while !self.connections.iter().all(|ends| self.is_up(ends)) {
            if !self.step(DRIVER_TIMEOUT) {
                let never_up = self.connections.iter().filter(|ends| !self.is_up(ends)).count();
                return Played { never_up, ..Played::default() };
            }
        }
        self.start_clock();
        (0..self.streams.len()).for_each(|stream| self.schedule_send(stream));
        let end = self.now.origin + self.scenario.end();
        self.run_until(end);
        while !self.streams.iter().all(|it| it.checker.is_settled())
            && self.step(end + DRIVER_TIMEOUT)
        {}
        self.finish()
    }

    fn is_up(&self, ends: &Ends) -> bool {
        ends.hosts.iter().all(|hosts| self.ends[hosts[0]].is_up())
    }

    /// Starts the scenario's clock, and with it the faults, but not the traffic.
    pub fn start_clock(&mut self) {
        self.now.origin = self.now.at;
        self.network.start(self.now.origin);
    }

    fn finish(mut self) -> Played {
        self.relays.iter_mut().for_each(|host| host.kill(&mut self.diagnostics));
        self.ends.iter_mut().for_each(|host| host.kill(&mut self.diagnostics));
        self.threads.iter().for_each(|thread| thread.finish(&mut self.diagnostics));
        let mut verdict = Verdict::default();
        for stream in self.streams {
            verdict.merge(&stream.checker.finish(self.now.elapsed()));
        }
        let (wire, diagnostics) = (self.network.wire(), self.diagnostics);
        Played { verdict, wire, diagnostics, ..Played::default() }
    }

    /// Does the next thing that is due. If nothing is due by `limit`, it moves the clock to `limit`
    /// and returns false.
    fn step(&mut self, limit: Nanos) -> bool {
        let arrival = self.network.next_due();
        let ((wakeup, end), (send, stream)) = (self.wakeups.first(), self.sends.first());
        let fault = self.agenda.last().map_or(NEVER, |(at, _)| self.now.origin.saturating_add(*at));
        let (lie, relay) = self.relay_wakeups.first();
        let (task, thread) = self.thread_wakeups.first();
        let next = arrival.min(wakeup).min(task).min(lie).min(self.next_sweep).min(fault).min(send);
        self.now.at = next.min(limit);
        if next > limit {
            return false;
        } else if next == arrival {
            self.deliver();
        } else if next == wakeup {
            self.diagnostics.add_wakeup(self.ends[end].end);
            self.drive_end(end);
        } else if next == task {
            self.run_thread(thread);
        } else if next == lie {
            self.drive_relay(relay);
        } else if next == self.next_sweep {
            self.next_sweep += SWEEP;
            for relay in 0..self.relays.len() {
                if self.relays[relay].sweep(self.now.at) {
                    self.drive_relay(relay);
                }
            }
        } else if next == fault {
            self.agenda.pop().into_iter().for_each(|(_, step)| self.apply(step));
        } else {
            self.send_due(stream);
        }
        true
    }

    fn deliver(&mut self) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        self.network.poll(self.now.at, &mut arrivals);
        for (node, route, datagram) in arrivals.iter() {
            _ = self.receive(node, self.now.at, route, datagram);
            self.drive(node);
        }
        self.arrivals = arrivals;
    }

    fn receive(
        &mut self,
        node: Node,
        arrived: Nanos,
        route: Route,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let now = self.now.at;
        match node {
            Node::End(end) if let Some(thread) = self.ends[end].thread => {
                let waiting = Waiting { arrived, route, datagram: datagram.to_vec() };
                let hop = self.network.hop(end, route.path());
                self.threads[thread].receive(hop, waiting, &mut self.diagnostics);
                Ok(())
            }
            Node::End(end) => {
                let _span = self.enter_span(end);
                self.ends[end].receive(now, arrived, route, datagram)
            }
            Node::Relay(relay) => {
                self.relays[relay].receive(now, arrived, route, datagram, &mut self.diagnostics)
            }
        }
    }

    /// Lets a process do what follows a batch of input.
    fn drive(&mut self, node: Node) {
        match node {
            Node::End(end) => self.drive_end(end),
            Node::Relay(relay) => self.drive_relay(relay),
        }
    }

    fn drive_relay(&mut self, relay: usize) {
        let (now, host) = (self.now.at, &mut self.relays[relay]);
        let send = |to, datagram: &[u8]| self.network.send_from_relay(now, relay, to, datagram);
        self.relay_wakeups.set(relay, host.poll(self.now, send));
    }

    /// Gives the protocol's trace events the scenario's time and their host.
    fn enter_span(&self, end: usize) -> EnteredSpan {
        let (ms, EndHost { connection, end, place, .. }) =
            (self.now.elapsed() / MILLI, &self.ends[end]);
        let rival = (*place > 0).then_some(place);
        tracing::debug_span!(target: "hawser::span", "sim", ms, connection, ?end, rival).entered()
    }

    fn drive_end(&mut self, end: usize) {
        if let Some(thread) = self.ends[end].thread {
            return self.wake_thread(thread);
        }
        let _span = self.enter_span(end);
        let (now, listener) = (self.now, self.ends[end].listener(end));
        let mut applications = Applications {
            scenario: &self.scenario,
            connections: &self.connections,
            streams: &mut self.streams,
            history: self.history.as_mut(),
            diagnostics: &mut self.diagnostics,
        };
        let send = |outbox: &Outbox| self.network.send_from_end(now.at, end, outbox);
        let mut wakeup = self.ends[end].poll(now.at, send, |subject, event| {
            applications.tell(now, &listener, subject, event);
        });
        if wakeup <= now.at {
            self.diagnostics.spins += 1;
            wakeup = now.at + SPIN;
        }
        self.wakeups.set(end, wakeup);
        self.note_failed_take(end);
    }

    /// A stream's application sends all that is due now, as one batch.
    fn send_due(&mut self, stream: usize) {
        while let Some(len) = self.streams[stream].take_due(self.now.elapsed()) {
            self.offer(stream, len);
        }
        self.schedule_send(stream);
        self.drive_senders(stream);
    }

    fn offer(&mut self, stream: usize, len: usize) {
        let stream = &mut self.streams[stream];
        let senders = self.connections[stream.connection].hosts(stream.source);
        stream.send(self.now, len, senders, &mut self.ends, self.history.as_mut());
    }

    fn drive_senders(&mut self, stream: usize) {
        let Stream { connection, source, .. } = self.streams[stream];
        for place in 0..self.connections[connection].hosts(source).len() {
            self.drive_end(self.connections[connection].hosts(source)[place]);
        }
    }

    fn schedule_send(&mut self, stream: usize) {
        let next = self.streams[stream].next_due();
        self.sends.set(stream, next.map_or(NEVER, |elapsed| self.now.origin + elapsed));
    }
}

/// The results of one world, or the sum of several.
#[derive(Debug, Default)]
pub(crate) struct Played {
    pub(crate) verdict: Verdict,
    pub(crate) wire: Wire,
    pub(crate) diagnostics: Diagnostics,
    /// How many connections had a stream with no epoch when the time to come up ran out.
    pub(crate) never_up: usize,
    pub(crate) cpu_time: Duration,
}

impl Played {
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.verdict.merge(&other.verdict);
        self.wire.merge(&other.wire);
        self.diagnostics.merge(&other.diagnostics);
        self.never_up += other.never_up;
        self.cpu_time += other.cpu_time;
        self
    }
}

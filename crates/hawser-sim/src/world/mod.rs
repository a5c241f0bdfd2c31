//! The hosts and links of some streams, on one clock, and the loop that moves that clock on.
//!
//! ```text
//! Stream (traffic, checker) -> EndHost -> its hop -> RelayHost -> the other end's hop -> EndHost
//! ```
//!
//! All streams of a world share its relays. A stream holds only what its applications do, and
//! names the hosts at its ends. The hosts own the protocol's state, the clocks and the hops.

mod agenda;
mod clock;
mod config;
mod diagnostics;
mod end;
mod host;
mod network;
mod relay;
mod stream;
mod timers;

use std::ops::Range;
use std::time::Duration;

use hawser_proto::{DropReason, Outbox, StreamConfig};
use tracing::span::EnteredSpan;

use self::agenda::{Step, agenda};
use self::config::Provisioner;
pub use self::diagnostics::{Diagnostics, PathDiagnostics};
use self::end::EndHost;
use self::network::{Arrivals, Network, Node, Route};
use self::relay::RelayHost;
use self::stream::Stream;
use self::timers::{NEVER, Timers};
use crate::checker::Verdict;
use crate::link::Wire;
use crate::scenario::{Action, Change, End, PATIENCE, Scenario};
use crate::time::{MILLI, Nanos};

/// The interval at which relays free their expired state.
const SWEEP: Nanos = 100 * MILLI;
/// How soon an end is woken if it asks for a time that has already come.
const SPIN: Nanos = 10_000;
/// How many datagrams a process reads in one call.
const BATCH: usize = 64;

/// Some consecutive streams of a scenario, and everything that they touch.
pub(crate) struct World {
    scenario: Scenario,
    now: Now,
    streams: Vec<Stream>,
    ends: Vec<EndHost>,
    /// Path by path.
    relays: Vec<RelayHost>,
    network: Network,
    /// The faults on hosts that are still to come, the last first.
    agenda: Vec<(Nanos, Step)>,
    /// When each end wants to be woken.
    wakeups: Timers,
    /// When each stream's application sends next.
    sends: Timers,
    next_sweep: Nanos,
    diagnostics: Diagnostics,
    outbox: Outbox,
    arrivals: Arrivals,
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
    pub(crate) fn new(scenario: &Scenario, streams: Range<usize>) -> Self {
        let mut world = Self {
            scenario: scenario.clone(),
            now: Now { at: 0, origin: NEVER },
            streams: Vec::new(),
            ends: Vec::new(),
            relays: Vec::new(),
            network: Network::new(scenario),
            agenda: agenda(scenario, streams.clone()),
            wakeups: Timers::default(),
            sends: Timers::default(),
            next_sweep: SWEEP,
            diagnostics: Diagnostics::default(),
            outbox: Outbox::default(),
            arrivals: Arrivals::default(),
        };
        let provisioner = Provisioner::new(scenario, streams.start);
        let mut rng = scenario.seed_for("hosts", streams.start).rng();
        for (path, keys) in scenario.paths.iter().enumerate() {
            let host = |_| RelayHost::new(path, provisioner.relay(path), &mut rng);
            world.relays.extend((0..keys.relays).map(host));
        }
        for number in streams.clone() {
            let (stream, ends) = (world.streams.len(), world.ends.len());
            let configs = provisioner.ends(number, &world.network, [ends, ends + 1]);
            for (end, config) in End::BOTH.into_iter().zip(configs) {
                world.ends.push(EndHost::new(scenario, stream, end, config, &mut rng));
                world.network.attach(scenario, number, end);
            }
            let ends = [vec![ends], vec![ends + 1]];
            world.streams.push(Stream::new(scenario, number, ends, rng.clone()));
            rng = rng.fork();
        }
        for fault in &scenario.faults {
            if let Action::Rival { end, stream, generation, ref cut } = fault.action
                && streams.contains(&stream)
            {
                let rival = world.add_rival(stream - streams.start, end, generation);
                for (path, keys) in scenario.paths.iter().enumerate() {
                    world.network.set_cut(rival, path, [cut.contains(&keys.name); 2]);
                }
            }
        }
        world
    }

    /// Adds a host, not yet running, with a copy of the configuration of a stream's own end.
    fn add_rival(&mut self, stream: usize, end: End, generation: u32) -> usize {
        let Stream { number, hosts, rng, .. } = &mut self.streams[stream];
        let hosts = &mut hosts[end as usize];
        let config = StreamConfig { generation, ..self.ends[hosts[0]].config.clone() };
        let mut rival = EndHost::new(&self.scenario, stream, end, config, rng);
        rival.place = hosts.len();
        hosts.push(self.ends.len());
        self.ends.push(rival);
        self.network.attach(&self.scenario, *number, end);
        self.ends.len() - 1
    }

    /// Brings the streams up, plays the scenario, and waits for the last losses to be numbered.
    pub(crate) fn play(mut self) -> Played {
        (0..self.relays.len()).for_each(|relay| self.change_relay(relay, Change::Restart));
        // The rivals come after the streams' own ends.
        (0..2 * self.streams.len()).for_each(|end| self.change_end(end, Change::Restart));
        while !self.streams.iter().all(|stream| self.is_up(stream)) {
            if !self.step(PATIENCE) {
                let never_up = self.streams.iter().filter(|stream| !self.is_up(stream)).count();
                return Played { never_up, ..Played::default() };
            }
        }
        self.start_scenario();
        let end = self.now.origin + self.scenario.end();
        while self.step(end) {}
        while !self.streams.iter().all(|it| it.checker.is_settled()) && self.step(end + PATIENCE) {}
        self.finish()
    }

    fn is_up(&self, stream: &Stream) -> bool {
        stream.hosts.iter().all(|hosts| self.ends[hosts[0]].epoch.is_some())
    }

    /// Starts the scenario's clock, and with it the traffic and the faults.
    fn start_scenario(&mut self) {
        self.now.origin = self.now.at;
        self.network.start(self.now.origin);
        (0..self.streams.len()).for_each(|stream| self.schedule_send(stream));
    }

    fn finish(mut self) -> Played {
        self.relays.iter_mut().for_each(|host| host.kill(&mut self.diagnostics));
        self.ends.iter_mut().for_each(|host| host.kill(&mut self.diagnostics));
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
        let next = arrival.min(wakeup).min(self.next_sweep).min(fault).min(send);
        self.now.at = next.min(limit);
        if next > limit {
            return false;
        } else if next == arrival {
            self.deliver();
        } else if next == wakeup {
            self.diagnostics.add_wakeup(self.ends[end].end);
            self.drive_end(end);
        } else if next == self.next_sweep {
            self.next_sweep += SWEEP;
            self.relays.iter_mut().for_each(|relay| relay.sweep(self.now.at));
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
            Node::End(end) => {
                let _span = self.enter_span(end);
                self.ends[end].receive(now, arrived, route, datagram)
            }
            Node::Relay(relay) => {
                self.relays[relay].receive(now, arrived, route, datagram, &mut self.outbox)
            }
        }
    }

    /// Lets a process do what follows a batch of input.
    fn drive(&mut self, node: Node) {
        match node {
            Node::End(end) => self.drive_end(end),
            Node::Relay(relay) => {
                self.relays[relay].poll(self.now.at, &mut self.outbox);
                self.network.send(self.now.at, node, &mut self.outbox);
            }
        }
    }

    /// Gives the protocol's trace events the scenario's time and their host.
    fn enter_span(&self, end: usize) -> EnteredSpan {
        let (ms, EndHost { stream, end, .. }) = (self.now.elapsed() / MILLI, &self.ends[end]);
        tracing::debug_span!(target: "hawser::span", "sim", ms, stream, ?end).entered()
    }

    fn drive_end(&mut self, end: usize) {
        let _span = self.enter_span(end);
        let host = &mut self.ends[end];
        let checker = &mut self.streams[host.stream].checker;
        let mut wakeup = host.poll(self.now, &mut self.outbox, checker, &mut self.diagnostics);
        self.network.send(self.now.at, Node::End(end), &mut self.outbox);
        if wakeup <= self.now.at {
            self.diagnostics.spins += 1;
            wakeup = self.now.at + SPIN;
        }
        self.wakeups.set(end, wakeup);
    }

    /// A stream's application sends all that is due now, as one batch.
    fn send_due(&mut self, stream: usize) {
        while let Some(len) = self.streams[stream].take_due(self.now.elapsed()) {
            self.streams[stream].send(self.now, len, &mut self.ends);
        }
        self.schedule_send(stream);
        for host in 0..self.streams[stream].hosts(End::Sender).len() {
            self.drive_end(self.streams[stream].hosts(End::Sender)[host]);
        }
    }

    fn schedule_send(&mut self, stream: usize) {
        let next = self.streams[stream].next_due();
        self.sends.set(stream, next.map_or(NEVER, |elapsed| self.now.origin + elapsed));
    }

    fn apply(&mut self, step: Step) {
        tracing::debug!(ms = self.now.elapsed() / MILLI, ?step, "fault");
        match step {
            Step::End { stream, end, change } => {
                let stream = &mut self.streams[stream];
                let host = stream.hosts(end)[0];
                // A process may come back to its old ports, and to the datagrams in flight to them.
                if change == Change::Restart && stream.rng.bool() {
                    let paths = 0..self.scenario.paths.len();
                    paths.for_each(|path| self.network.change_address(host, path));
                }
                self.change_end(host, change);
            }
            Step::Rival { stream, end, number, change } => {
                self.change_end(self.streams[stream].hosts(end)[number], change);
            }
            Step::Relay { path, relay, change } => {
                self.change_relay(self.network.relay_index(path, relay), change);
            }
            Step::Clock { stream, end, by } => {
                let host = self.streams[stream].hosts(end)[0];
                self.ends[host].step_wall_clock(by);
                self.drive_end(host);
            }
            Step::Address { stream, end, path } => {
                self.network.change_address(self.streams[stream].hosts(end)[0], path);
            }
        }
    }

    fn change_relay(&mut self, relay: usize, change: Change) {
        let host = &mut self.relays[relay];
        match change {
            Change::Kill => host.kill(&mut self.diagnostics),
            Change::Restart => host.start(),
            Change::Pause => host.host.pause(),
            Change::Wake => self.wake(Node::Relay(relay)),
        }
    }

    fn change_end(&mut self, end: usize, change: Change) {
        let host = &mut self.ends[end];
        let stream = host.stream;
        self.streams[stream].checker.incident_at(self.now.elapsed(), host.peer(), change);
        match change {
            Change::Kill => host.kill(&mut self.diagnostics),
            Change::Restart => host.start(self.now.at),
            Change::Pause => host.host.pause(),
            Change::Wake => {
                self.wake(Node::End(end));
                self.streams[stream].send_waiting(self.now, &mut self.ends[end]);
            }
        }
        self.drive_end(end);
    }

    /// A paused process runs again. It reads its socket in batches, as a real one does.
    fn wake(&mut self, node: Node) {
        let waiting = match node {
            Node::End(end) => self.ends[end].wake(),
            Node::Relay(relay) => self.relays[relay].host.wake(),
        };
        for batch in waiting.chunks(BATCH) {
            for old in batch {
                _ = self.receive(node, old.arrived, old.route, &old.datagram);
            }
            self.drive(node);
        }
        self.drive(node);
    }
}

/// The results of one world, or the sum of several.
#[derive(Debug, Default)]
pub(crate) struct Played {
    pub(crate) verdict: Verdict,
    pub(crate) wire: Wire,
    pub(crate) diagnostics: Diagnostics,
    /// How many streams had no epoch when the time to come up ran out.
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

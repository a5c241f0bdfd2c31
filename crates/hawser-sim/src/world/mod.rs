//! One stream's hosts and links, and the loop that moves their time on.

mod agenda;
mod clock;
mod diagnostics;
mod host;
mod network;
mod site;

use std::iter::Peekable;
use std::net::SocketAddr;
use std::time::Duration;

use fastrand::Rng;
use hawser_proto::{
    ConnectionEvent, Epoch, Event, MAX_MESSAGE, Outbox, Receiver, Relay, Sender, Time,
};

use self::agenda::{Happening, agenda};
use self::clock::Clock;
use self::diagnostics::Refusals;
pub use self::diagnostics::{Diagnostics, PathDiagnostics};
use self::host::{Host, Socket, Waiting};
use self::network::{Addressee, Arrivals, Network};
use self::site::Site;
use crate::checker::{Checker, Seen, Verdict};
use crate::link::Wire;
use crate::payload::Payloads;
use crate::scenario::{Change, ClockKeys, End, Incident, PATIENCE, Scenario};
use crate::time::{MILLI, Nanos};
use crate::traffic::{Message, Traffic};

/// How often relays are swept.
const SWEEP: Nanos = 100 * MILLI;
/// How soon an end is woken if it asks for a time that has already come.
const SPIN: Nanos = 10_000;
/// The datagrams that a process reads at once.
const BATCH: usize = 64;
const NEVER: Nanos = Nanos::MAX;

/// Everything that one stream touches. Times are true, and count from when its processes started.
pub(crate) struct World<'a> {
    scenario: &'a Scenario,
    stream: usize,
    site: Site,
    now: Nanos,
    /// When the scenario's clock started.
    origin: Nanos,
    network: Network<'a>,
    sender: Host<Sender>,
    receiver: Host<Receiver>,
    /// By path and place in the pool.
    relays: Vec<Vec<Host<Relay>>>,
    /// When each end next wants waking, and the epoch that its application was last told of.
    wakeups: [Nanos; 2],
    epochs: [Option<Epoch>; 2],
    next_sweep: Nanos,
    /// What the application sent to a paused sender: indices, and messages at true times.
    ingress: Socket<(u64, Message)>,
    payloads: Payloads,
    checker: Checker,
    diagnostics: Diagnostics,
    sender_refusals: Refusals,
    receiver_refusals: Refusals,
    relay_refusals: Refusals,
    rng: Rng,
    outbox: Outbox,
    arrivals: Arrivals,
    message: Vec<u8>,
}

impl<'a> World<'a> {
    pub(crate) fn new(scenario: &'a Scenario, stream: usize) -> Self {
        fn host<Process>(keys: ClockKeys, rng: &mut Rng) -> Host<Process> {
            Host::new(Clock::new(keys, rng.fork()), rng.fork())
        }
        let mut rng = scenario.seed_for("hosts", stream).rng();
        let mut pool = |size| (0..size).map(|_| host(ClockKeys::default(), &mut rng)).collect();
        Self {
            scenario,
            stream,
            site: Site::new(scenario, stream),
            now: 0,
            origin: NEVER,
            network: Network::new(scenario, stream),
            relays: scenario.paths.iter().map(|path| pool(path.relays)).collect(),
            sender: host(scenario.sender_clock, &mut rng),
            receiver: host(scenario.receiver_clock, &mut rng),
            wakeups: [NEVER; 2],
            epochs: [None; 2],
            next_sweep: SWEEP,
            ingress: Socket::default(),
            payloads: Payloads::new(scenario, stream),
            checker: Checker::new(scenario, stream),
            diagnostics: Diagnostics::default(),
            sender_refusals: Refusals::default(),
            receiver_refusals: Refusals::default(),
            relay_refusals: Refusals::default(),
            rng,
            outbox: Outbox::default(),
            arrivals: Arrivals::default(),
            message: vec![0; MAX_MESSAGE],
        }
    }

    /// Brings the stream up, plays the scenario, and waits for the last losses to be numbered.
    pub(crate) fn play(mut self, incidents: &[Incident]) -> Played {
        self.change_everything(Change::Restart);
        while self.epochs.contains(&None) {
            if !self.step(PATIENCE) {
                return Played { never_up: 1, ..Played::default() };
            }
        }
        self.origin = self.now;
        self.network.start(self.origin);

        let mut traffic = Traffic::new(self.scenario, self.stream).peekable();
        let mut agenda = agenda(self.scenario, incidents, self.stream);
        loop {
            let happening = agenda.last().map(|(at, _)| *at);
            let Some(next) = traffic.peek().map(|m| m.at).into_iter().chain(happening).min() else {
                break;
            };
            while self.step(self.origin + next) {}
            match agenda.pop_if(|(at, _)| *at == next) {
                Some((_, happening)) => self.happen(happening),
                None => self.send_due(&mut traffic),
            }
        }

        let end = self.origin + self.scenario.end();
        while self.step(end) {}
        while !self.checker.is_settled() && self.step(end + PATIENCE) {}
        self.finish()
    }

    fn finish(mut self) -> Played {
        self.change_everything(Change::Kill);
        self.diagnostics.add_refusals("sender", &self.sender_refusals);
        self.diagnostics.add_refusals("receiver", &self.receiver_refusals);
        self.diagnostics.add_refusals("relay", &self.relay_refusals);
        let (elapsed, wire) = (self.elapsed(), self.network.wire());
        let verdict = self.checker.finish(elapsed);
        Played { verdict, wire, diagnostics: self.diagnostics, ..Played::default() }
    }

    /// Does the next thing that the network or a timer has due. If there is none by `limit`, it
    /// moves on to then and returns false.
    fn step(&mut self, limit: Nanos) -> bool {
        let (network, [sender, receiver]) = (self.network.next_due(), self.wakeups);
        let next = network.min(sender).min(receiver).min(self.next_sweep);
        self.now = next.min(limit);
        if next > limit {
            return false;
        } else if next == network {
            self.deliver();
        } else if next == sender {
            self.diagnostics.sender_wakeups += 1;
            self.drive_sender();
        } else if next == receiver {
            self.diagnostics.receiver_wakeups += 1;
            self.drive_receiver();
        } else {
            self.next_sweep += SWEEP;
            for host in self.relays.iter_mut().flatten() {
                let now = host.clock.read(self.now);
                host.running().into_iter().for_each(|relay| relay.sweep(now));
            }
        }
        true
    }

    fn elapsed(&self) -> Nanos {
        self.now.saturating_sub(self.origin)
    }

    fn deliver(&mut self) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        self.network.poll(self.now, &mut arrivals);
        for arrival in &arrivals.list {
            self.receive(
                arrival.to,
                self.now,
                arrival.from,
                &arrivals.bytes[arrival.range.clone()],
            );
            self.drive(arrival.to);
        }
        self.arrivals = arrivals;
    }

    fn receive(&mut self, to: Addressee, arrived: Nanos, from: SocketAddr, datagram: &[u8]) {
        match to {
            Addressee::End(End::Sender) => {
                let now = self.sender.clock.read(self.now);
                let Some(sender) = self.sender.takes(arrived, from, datagram) else { return };
                self.sender_refusals.note(sender.handle_datagram(now, from, datagram));
            }
            Addressee::End(End::Receiver) => {
                let now = self.receiver.clock.read(self.now);
                let Some(receiver) = self.receiver.takes(arrived, from, datagram) else { return };
                self.receiver_refusals.note(receiver.handle_datagram(now, from, datagram));
            }
            Addressee::Relay { path, relay } => {
                let host = &mut self.relays[path][relay];
                let (now, stamp) = (host.clock.read(self.now), host.clock.read(arrived));
                let Some(relay) = host.takes(arrived, from, datagram) else { return };
                let outcome = relay.handle_datagram(now, stamp, from, datagram, &mut self.outbox);
                self.relay_refusals.note(outcome);
            }
        }
    }

    /// Lets a process do what follows a batch of input.
    fn drive(&mut self, who: Addressee) {
        match who {
            Addressee::End(End::Sender) => self.drive_sender(),
            Addressee::End(End::Receiver) => self.drive_receiver(),
            Addressee::Relay { path, relay: place } => {
                let host = &mut self.relays[path][place];
                let now = host.clock.read(self.now);
                let Some(relay) = host.running() else { return };
                relay.poll_recoded(now, &mut self.outbox);
                self.network.send_from_relay(self.now, path, place, &mut self.outbox);
            }
        }
    }

    fn drive_sender(&mut self) {
        let clock = self.sender.clock;
        let Some(sender) = self.sender.running() else { return };
        sender.poll_transmit(clock.read(self.now), &mut self.outbox);
        while let Some(notice) = sender.poll_event() {
            note(notice, &mut self.epochs[End::Sender as usize], &mut self.diagnostics);
        }
        let wakeup = sender.next_wakeup();
        self.send_and_sleep(End::Sender, &clock, wakeup);
    }

    fn drive_receiver(&mut self) {
        let (clock, elapsed) = (self.receiver.clock, self.elapsed());
        let Some(receiver) = self.receiver.running() else { return };
        let (now, live) = (clock.read(self.now), &mut self.epochs[End::Receiver as usize]);
        receiver.poll_transmit(now, &mut self.outbox);
        while let Some(event) = receiver.poll_event(now) {
            // Outside any epoch, this names one that the checker has never heard of.
            let epoch = live.map_or(0, |epoch| epoch.0);
            let seen = match event {
                Event::Delivered { seq, payload, valid_until } => {
                    let valid_until = clock.when(valid_until).saturating_sub(self.origin);
                    Some(Seen::Delivered { epoch, seq: seq.0, payload, valid_until })
                }
                Event::Lost(seqs) => Some(Seen::Lost { epoch, seqs: seqs.start.0..seqs.end.0 }),
                Event::Connection(notice) => note(notice, live, &mut self.diagnostics),
            };
            seen.into_iter().for_each(|seen| self.checker.got(elapsed, seen));
        }
        let wakeup = receiver.next_wakeup();
        self.send_and_sleep(End::Receiver, &clock, wakeup);
    }

    fn send_and_sleep(&mut self, end: End, clock: &Clock, until: Time) {
        self.network.send_from_end(self.now, end, &mut self.outbox);
        let mut wakeup = clock.when(until);
        if wakeup <= self.now {
            self.diagnostics.spins += 1;
            wakeup = self.now + SPIN;
        }
        self.wakeups[end as usize] = wakeup;
    }

    /// The application sends all that is due now, as one batch.
    fn send_due(&mut self, traffic: &mut Peekable<Traffic>) {
        let elapsed = self.elapsed();
        while let Some(Message { len, .. }) = traffic.next_if(|message| message.at <= elapsed) {
            let (index, message) = (self.checker.sent(elapsed, len), Message { at: self.now, len });
            if self.sender.paused {
                self.ingress.push(self.sender.socket_bytes, len, || (index, message));
            } else {
                self.send(index, message);
            }
        }
        self.drive_sender();
    }

    fn send(&mut self, index: u64, Message { at, len }: Message) {
        let (clock, elapsed) = (self.sender.clock, self.elapsed());
        let Some(sender) = self.sender.running() else { return };
        let message = &mut self.message[..len];
        self.payloads.fill(index, message);
        let epoch = self.epochs[End::Sender as usize].map_or(0, |epoch| epoch.0);
        match sender.send(clock.read(self.now), clock.read(at), message) {
            Ok(seq) => self.checker.numbered(index, epoch, seq.0),
            Err(_) => self.checker.refused(elapsed, 1),
        }
    }

    fn happen(&mut self, happening: Happening) {
        match happening {
            Happening::End(end, change) => {
                self.checker.incident(self.elapsed(), end, change);
                // A process may come back to its old ports, and what is on its way to them, or not.
                if change == Change::Restart && self.rng.bool() {
                    (0..self.relays.len()).for_each(|path| self.network.change_address(path, end));
                }
                self.change_end(end, change);
            }
            Happening::Relay { path, relay, change } => self.change_relay(path, relay, change),
            Happening::StepClock { end, by } => {
                match end {
                    End::Sender => self.sender.clock.step += by,
                    End::Receiver => self.receiver.clock.step += by,
                }
                self.tell_wall_offset(end);
                self.drive(Addressee::End(end));
            }
            Happening::ChangeAddress { end, path } => self.network.change_address(path, end),
        }
    }

    fn change_everything(&mut self, change: Change) {
        for path in 0..self.relays.len() {
            (0..self.relays[path].len()).for_each(|relay| self.change_relay(path, relay, change));
        }
        [End::Sender, End::Receiver].into_iter().for_each(|end| self.change_end(end, change));
    }

    fn change_relay(&mut self, path: usize, relay: usize, change: Change) {
        let host = &mut self.relays[path][relay];
        match change {
            Change::Kill => {
                host.kill().iter().for_each(|r| self.diagnostics.add_relay(path, &r.stats()))
            }
            Change::Pause => host.paused = true,
            Change::Restart => {
                let config = self.site.relays[path].clone();
                host.process = Some(Relay::new(config, host.entropy(), host.clock.wall_offset()));
            }
            Change::Wake => {
                let waiting = host.wake();
                self.catch_up(Addressee::Relay { path, relay }, waiting);
            }
        }
    }

    fn change_end(&mut self, end: End, change: Change) {
        self.wakeups[end as usize] = NEVER;
        let Self { sender, receiver, diagnostics, .. } = self;
        let config = || self.site.ends[end as usize].clone();
        let mut waiting = Default::default();
        match (end, change) {
            (End::Sender, Change::Pause) => sender.paused = true,
            (End::Receiver, Change::Pause) => receiver.paused = true,
            (End::Sender, Change::Wake) => waiting = sender.wake(),
            (End::Receiver, Change::Wake) => waiting = receiver.wake(),
            (End::Sender, Change::Kill) => {
                self.ingress = Socket::default();
                sender.kill().iter().for_each(|dead| diagnostics.add_sender(&dead.stats()));
            }
            (End::Receiver, Change::Kill) => {
                receiver.kill().iter().for_each(|dead| diagnostics.add_receiver(&dead.stats()));
            }
            (End::Sender, Change::Restart) => {
                let (redundancy, now) =
                    (self.scenario.transport.redundancy(), sender.clock.read(self.now));
                sender.process = Some(Sender::new(config(), redundancy, sender.entropy(), now));
            }
            (End::Receiver, Change::Restart) => {
                let now = receiver.clock.read(self.now);
                receiver.process = Some(Receiver::new(config(), receiver.entropy(), now));
            }
        }
        if change == Change::Kill {
            self.epochs[end as usize] = None;
        }
        self.tell_wall_offset(end);
        self.catch_up(Addressee::End(end), waiting);
        if (end, change) == (End::Sender, Change::Wake) {
            self.read_ingress();
        }
    }

    /// A process that has woken reads its socket, in batches as a real one would.
    fn catch_up(&mut self, who: Addressee, waiting: Vec<Waiting>) {
        for batch in waiting.chunks(BATCH) {
            batch.iter().for_each(|old| self.receive(who, old.arrived, old.from, &old.datagram));
            self.drive(who);
        }
        self.drive(who);
    }

    fn read_ingress(&mut self) {
        let Socket { waiting, overflow, .. } = std::mem::take(&mut self.ingress);
        waiting.into_iter().for_each(|(index, message)| self.send(index, message));
        if overflow > 0
            && self.sender.running().is_some_and(|sender| sender.skip(overflow).is_err())
        {
            self.checker.refused(self.elapsed(), overflow);
        }
        self.drive_sender();
    }

    fn tell_wall_offset(&mut self, end: End) {
        let [senders, receivers] =
            [self.sender.clock.wall_offset(), self.receiver.clock.wall_offset()];
        match (end, self.sender.running(), self.receiver.running()) {
            (End::Sender, Some(sender), _) => sender.set_wall_offset(senders),
            (End::Receiver, _, Some(receiver)) => receiver.set_wall_offset(receivers),
            _ => {}
        }
    }
}

/// Follows an end's epoch, and returns what its application makes of a notice.
fn note(
    notice: ConnectionEvent,
    live: &mut Option<Epoch>,
    diagnostics: &mut Diagnostics,
) -> Option<Seen<'static>> {
    Some(match notice {
        ConnectionEvent::NewEpoch(epoch) => Seen::NewEpoch { epoch: live.insert(epoch).0 },
        ConnectionEvent::EpochEnded { epoch, next, .. } => {
            *live = None;
            Seen::EpochEnded { epoch: epoch.0, next: next.0 }
        }
        ConnectionEvent::LinkDown => Seen::LinkDown,
        ConnectionEvent::LinkUp => Seen::LinkUp,
        ConnectionEvent::Alarm(alarm) => {
            diagnostics.add_alarm(alarm);
            return None;
        }
    })
}

/// What came of some streams.
#[derive(Debug, Default)]
pub(crate) struct Played {
    pub(crate) verdict: Verdict,
    pub(crate) wire: Wire,
    pub(crate) diagnostics: Diagnostics,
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

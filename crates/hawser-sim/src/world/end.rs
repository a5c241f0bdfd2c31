//! The host of a sender or a receiver.

use fastrand::Rng;
use hawser_proto::{ConnectionEvent, DropReason, Epoch, Event, Outbox};
use hawser_proto::{Receiver, Redundancy, Sender, StreamConfig};

use super::diagnostics::{Diagnostics, Drops};
use super::host::{Host, Socket, Waiting};
use super::network::Route;
use super::timers::NEVER;
use crate::checker::Peer;
use crate::scenario::{End, Scenario};
use crate::time::Nanos;

/// A host at one end of a stream.
pub struct EndHost {
    /// Its clock and its process.
    pub host: Host<Process>,
    /// Its stream's place in the world.
    pub(super) stream: usize,
    /// Which end it is.
    pub end: End,
    /// Its place among the hosts at that end: zero, unless it is a rival.
    pub(super) place: usize,
    /// The epoch that its application was last told of.
    pub(super) epoch: Option<Epoch>,
    /// What the application sent while the sender was paused.
    pub(super) ingress: Socket<Unsent>,
    /// What the process is given when it starts.
    pub config: StreamConfig,
    redundancy: Redundancy,
    drops: Drops,
}

/// The protocol's state at an end.
#[expect(missing_docs, reason = "the variants say what they are")]
pub enum Process {
    Sender(Box<Sender>),
    Receiver(Box<Receiver>),
}

/// A message that the application has sent, and that the sender has not read yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unsent {
    /// Its place among all that the application sent.
    pub(super) index: u64,
    /// True time.
    pub(super) at: Nanos,
    pub(super) len: usize,
}

impl EndHost {
    pub(super) fn new(
        scenario: &Scenario,
        stream: usize,
        end: End,
        config: StreamConfig,
        rng: &mut Rng,
    ) -> Self {
        Self {
            host: Host::new(scenario.clock(end), rng),
            stream,
            end,
            place: 0,
            epoch: None,
            ingress: Socket::default(),
            config,
            redundancy: scenario.transport.redundancy(),
            drops: Drops::default(),
        }
    }

    /// How the checker knows it.
    pub(super) fn peer(&self) -> Peer {
        Peer { end: self.end, host: self.place, generation: self.config.generation }
    }

    /// The sender, if this host is running one.
    pub fn sender(&mut self) -> Option<&mut Sender> {
        match self.host.running()? {
            Process::Sender(sender) => Some(sender),
            Process::Receiver(_) => None,
        }
    }

    /// The receiver, if this host is running one.
    pub fn receiver(&mut self) -> Option<&mut Receiver> {
        match self.host.running()? {
            Process::Receiver(receiver) => Some(receiver),
            Process::Sender(_) => None,
        }
    }

    pub(super) fn start(&mut self, now: Nanos) {
        let (config, entropy) = (self.config.clone(), self.host.entropy());
        let now = self.host.clock.read(now);
        self.host.start(match self.end {
            End::Sender => {
                Process::Sender(Sender::new(config, self.redundancy, entropy, now).into())
            }
            End::Receiver => Process::Receiver(Receiver::new(config, entropy, now).into()),
        });
        self.read_wall_clock();
    }

    /// Ends the process, and adds its counters to `diagnostics`.
    pub(super) fn kill(&mut self, diagnostics: &mut Diagnostics) {
        (self.epoch, self.ingress) = (None, Socket::default());
        match self.host.kill() {
            Some(Process::Sender(sender)) => diagnostics.add_sender(&sender.stats()),
            Some(Process::Receiver(receiver)) => diagnostics.add_receiver(&receiver.stats()),
            None => {}
        }
        diagnostics.add_drops(self.end, std::mem::take(&mut self.drops));
    }

    /// Lets a paused process run again, and returns the datagrams that wait for it.
    pub(super) fn wake(&mut self) -> Vec<Waiting> {
        let waiting = self.host.wake();
        self.read_wall_clock();
        waiting
    }

    pub(super) fn set_route(&mut self, now: Nanos, path: usize, route: hawser_proto::Route) {
        let now = self.host.clock.read(now);
        self.config.paths[path].route = route.clone();
        match self.host.running() {
            Some(Process::Sender(sender)) => sender.set_route(now, path, route),
            Some(Process::Receiver(receiver)) => receiver.set_route(now, path, route),
            None => {}
        }
    }

    /// Moves the wall clock forward by so many nanoseconds.
    pub fn step_wall_clock(&mut self, by: i64) {
        self.host.clock.wall_offset += by;
        self.read_wall_clock();
    }

    fn read_wall_clock(&mut self) {
        let offset = self.host.clock.wall_offset();
        match self.host.running() {
            Some(Process::Sender(sender)) => sender.set_wall_offset(offset),
            Some(Process::Receiver(receiver)) => receiver.set_wall_offset(offset),
            None => {}
        }
    }

    pub(super) fn receive(
        &mut self,
        now: Nanos,
        arrived: Nanos,
        route: Route,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let now = self.host.clock.read(now);
        self.drops.count(match self.host.takes(arrived, route, datagram) {
            Some(Process::Sender(it)) => it.handle_datagram(now, route.from, datagram),
            Some(Process::Receiver(it)) => it.handle_datagram(now, route.from, datagram),
            None => Ok(()),
        })
    }

    /// Lets the process transmit, and returns when to wake it. Each event goes to `handle`, with the
    /// epoch that the application was in before it.
    pub(super) fn poll(
        &mut self,
        now: Nanos,
        outbox: &mut Outbox,
        mut handle: impl FnMut(Option<Epoch>, Event<'_>),
    ) -> Nanos {
        let now = self.host.clock.read(now);
        let mut hand_over = |event: Event<'_>| {
            let before = self.epoch;
            match event {
                Event::Connection(ConnectionEvent::NewEpoch(epoch)) => self.epoch = Some(epoch),
                Event::Connection(ConnectionEvent::EpochEnded { .. }) => self.epoch = None,
                _ => {}
            }
            handle(before, event);
        };
        let wakeup = match self.host.running() {
            None => return NEVER,
            Some(Process::Sender(sender)) => {
                sender.poll_transmit(now, outbox);
                while let Some(event) = sender.poll_event() {
                    hand_over(Event::Connection(event));
                }
                sender.next_wakeup()
            }
            Some(Process::Receiver(receiver)) => {
                receiver.poll_transmit(now, outbox);
                while let Some(event) = receiver.poll_event(now) {
                    hand_over(event);
                }
                receiver.next_wakeup()
            }
        };
        self.host.clock.when(wakeup)
    }
}

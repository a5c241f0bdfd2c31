//! The host of a sender or a receiver.

use fastrand::Rng;
use hawser_proto::{ConnectionEvent, DropReason, Epoch, Event, Outbox};
use hawser_proto::{Receiver, Redundancy, Sender, StreamConfig};

use super::Now;
use super::diagnostics::{Diagnostics, Drops};
use super::host::{Host, Socket, Waiting};
use super::network::Route;
use super::timers::NEVER;
use crate::checker::{Checker, Peer, Seen};
use crate::scenario::{End, Scenario};
use crate::time::Nanos;

/// A host at one end of a stream.
pub(super) struct EndHost {
    pub(super) host: Host<Process>,
    /// Its stream's place in the world.
    pub(super) stream: usize,
    pub(super) end: End,
    /// Its place among the hosts at that end: zero, unless it is a rival.
    pub(super) place: usize,
    /// The epoch that its application was last told of.
    pub(super) epoch: Option<Epoch>,
    /// What the application sent while the sender was paused.
    pub(super) ingress: Socket<Unsent>,
    pub(super) config: StreamConfig,
    redundancy: Redundancy,
    drops: Drops,
}

/// The protocol's state at an end.
pub(super) enum Process {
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
    pub(super) fn sender(&mut self) -> Option<&mut Sender> {
        match self.host.running()? {
            Process::Sender(sender) => Some(sender),
            Process::Receiver(_) => None,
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

    pub(super) fn step_wall_clock(&mut self, by: i64) {
        self.host.clock.step += by;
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

    /// Lets the process transmit, shows `checker` its events, and returns when to wake it.
    pub(super) fn poll(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        checker: &mut Checker,
        diagnostics: &mut Diagnostics,
    ) -> Nanos {
        let clock = self.host.clock;
        let (local, peer) = (clock.read(now.at), self.peer());
        let mut translate = |event, live: &mut Option<Epoch>| {
            Some(match event {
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
        };
        match self.host.running() {
            None => NEVER,
            Some(Process::Sender(sender)) => {
                sender.poll_transmit(local, outbox);
                while let Some(event) = sender.poll_event() {
                    let seen = translate(event, &mut self.epoch);
                    seen.into_iter().for_each(|seen| checker.got_at(now.elapsed(), peer, seen));
                }
                clock.when(sender.next_wakeup())
            }
            Some(Process::Receiver(receiver)) => {
                receiver.poll_transmit(local, outbox);
                while let Some(event) = receiver.poll_event(local) {
                    // Outside any epoch, this names one that the checker has never heard of.
                    let epoch = self.epoch.map_or(0, |epoch| epoch.0);
                    let seen = match event {
                        Event::Delivered { seq, payload, valid_until } => {
                            let valid_until = clock.when(valid_until).saturating_sub(now.origin);
                            Some(Seen::Delivered { epoch, seq: seq.0, payload, valid_until })
                        }
                        Event::Lost(seqs) => {
                            Some(Seen::Lost { epoch, seqs: seqs.start.0..seqs.end.0 })
                        }
                        Event::Connection(event) => translate(event, &mut self.epoch),
                    };
                    seen.into_iter().for_each(|seen| checker.got_at(now.elapsed(), peer, seen));
                }
                clock.when(receiver.next_wakeup())
            }
        }
    }
}

//! The two applications of one stream: one sends the traffic, and the other feeds the checker.

use std::iter::Peekable;

use fastrand::Rng;
use hawser_proto::{ConnectionEvent, Epoch, Event, SendError, Seq};

use super::Now;
use super::clock::Clock;
use super::end::{EndHost, Unsent};
use super::history::{History, SentMessage};
use super::host::Socket;
use crate::checker::{Checker, Peer, Seen};
use crate::payload::Payloads;
use crate::scenario::{End, Scenario};
use crate::time::Nanos;
use crate::traffic::Traffic;

/// One stream.
pub(super) struct Stream {
    /// Its number in the scenario.
    pub(super) number: usize,
    /// The world's hosts at each end, in the order of `end as usize`: its own, then any rivals.
    pub(super) hosts: [Vec<usize>; 2],
    pub(super) checker: Checker,
    /// Decides whether a restarted end gets new ports.
    pub(super) rng: Rng,
    traffic: Peekable<Traffic>,
    payloads: Payloads,
    buffer: Vec<u8>,
}

impl Stream {
    pub(super) fn new(
        scenario: &Scenario,
        number: usize,
        hosts: [Vec<usize>; 2],
        rng: Rng,
    ) -> Self {
        Self {
            number,
            hosts,
            checker: Checker::new(scenario, number),
            rng,
            traffic: Traffic::new(scenario, number).peekable(),
            payloads: Payloads::new(scenario, number),
            buffer: Vec::new(),
        }
    }

    pub(super) fn hosts(&self, end: End) -> &[usize] {
        &self.hosts[end as usize]
    }

    /// The scenario time of the next message.
    pub(super) fn next_due(&mut self) -> Option<Nanos> {
        self.traffic.peek().map(|message| message.at)
    }

    /// The length of the next message, if it is due.
    pub(super) fn take_due(&mut self, elapsed: Nanos) -> Option<usize> {
        self.traffic.next_if(|message| message.at <= elapsed).map(|message| message.len)
    }

    /// Sends one message of `len` bytes to every sender. It is refused only if none takes it.
    pub(super) fn send(
        &mut self,
        now: Now,
        len: usize,
        ends: &mut [EndHost],
        mut history: Option<&mut History>,
    ) {
        let message = Unsent { index: self.checker.sent(now.elapsed(), len), at: now.at, len };
        if let Some(history) = &mut history {
            let stream = ends[self.hosts(End::Sender)[0]].stream;
            history.messages.push(SentMessage { stream, at: now.at, len, delivered_in: None });
        }
        let (mut taken, mut refused) = (false, false);
        for place in 0..self.hosts(End::Sender).len() {
            let host = &mut ends[self.hosts(End::Sender)[place]];
            if host.host.is_paused() {
                host.ingress.push(host.host.socket_bytes, len, || message);
                taken = true;
            }
            match self.offer(now, message, host) {
                Some(Ok((epoch, seq))) => {
                    history.iter_mut().for_each(|history| history.numbered(epoch, seq));
                    taken = true;
                }
                Some(Err(_)) => refused = true,
                None => {}
            }
        }
        if refused && !taken {
            self.checker.refused(now.elapsed(), 1);
        }
    }

    /// Gives a host that has woken the messages that wait in its ingress socket.
    pub(super) fn send_waiting(&mut self, now: Now, host: &mut EndHost) {
        let Socket { waiting, overflow, .. } = std::mem::take(&mut host.ingress);
        let outcomes = waiting.into_iter().filter_map(|message| self.offer(now, message, host));
        let mut refused = outcomes.filter(Result::is_err).count() as u64;
        match host.sender().filter(|_| overflow > 0).map(|sender| sender.skip(overflow)) {
            Some(Ok(())) => self.checker.skipped(epoch_of(host).0, overflow),
            Some(Err(_)) => refused += overflow,
            None => {}
        }
        self.checker.refused(now.elapsed(), refused);
    }

    /// Returns `None` if the sender is not running.
    fn offer(
        &mut self,
        now: Now,
        message: Unsent,
        host: &mut EndHost,
    ) -> Option<Result<(Epoch, Seq), SendError>> {
        let clock = host.host.clock;
        let sender = host.sender()?;
        self.buffer.resize(message.len, 0);
        self.payloads.fill(message.index, &mut self.buffer);
        let outcome = sender.send(clock.read(now.at), clock.read(message.at), &self.buffer);
        Some(outcome.map(|seq| {
            self.checker.numbered(now.elapsed(), message.index, epoch_of(host).0, seq.0);
            (epoch_of(host), seq)
        }))
    }

    /// Shows the checker an event of `peer`, whose application was in `epoch`.
    pub(super) fn handle_event(
        &mut self,
        now: Now,
        peer: Peer,
        clock: &Clock,
        epoch: Option<Epoch>,
        event: Event<'_>,
    ) {
        // Outside any epoch, this names one that the checker has never heard of.
        let epoch = epoch.map_or(0, |epoch| epoch.0);
        let seen = match event {
            Event::Delivered { seq, payload, valid_until } => {
                let valid_until = clock.when(valid_until);
                // No time passes during a hand-over here, so nothing excuses this.
                assert!(now.at <= valid_until, "a message was handed over after its valid_until");
                let valid_until = valid_until.saturating_sub(now.origin);
                Seen::Delivered { epoch, seq: seq.0, payload, valid_until }
            }
            Event::Lost(seqs) => Seen::Lost { epoch, seqs: seqs.start.0..seqs.end.0 },
            Event::Connection(event) => match event {
                ConnectionEvent::NewEpoch(epoch) => Seen::NewEpoch { epoch: epoch.0 },
                ConnectionEvent::EpochEnded { epoch, next, .. } => {
                    Seen::EpochEnded { epoch: epoch.0, next: next.0 }
                }
                ConnectionEvent::LinkDown => Seen::LinkDown,
                ConnectionEvent::LinkUp => Seen::LinkUp,
                ConnectionEvent::Alarm(_) => return,
            },
        };
        self.checker.got_at(now.elapsed(), peer, seen);
    }
}

fn epoch_of(sender: &EndHost) -> Epoch {
    sender.epoch.expect("a sender gives out numbers only in an epoch that it has announced")
}

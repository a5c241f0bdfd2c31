//! The two applications of one stream: one sends the traffic, and the other feeds the checker.

use std::iter::Peekable;

use fastrand::Rng;

use super::Now;
use super::end::{EndHost, Unsent};
use crate::checker::Checker;
use crate::payload::Payloads;
use crate::scenario::{End, Scenario};
use crate::time::Nanos;
use crate::traffic::Traffic;

/// One stream.
pub(super) struct Stream {
    /// The world's hosts at each end, in the order of `end as usize`.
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

    /// Sends one message of `len` bytes.
    pub(super) fn send(&mut self, now: Now, len: usize, ends: &mut [EndHost]) {
        let message = Unsent { index: self.checker.sent(now.elapsed(), len), at: now.at, len };
        let host = &mut ends[self.hosts(End::Sender)[0]];
        if host.host.is_paused() {
            host.ingress.push(host.host.socket_bytes, len, || message);
        } else {
            self.offer(now, message, host);
        }
    }

    /// Gives a host that has woken the messages that wait in its ingress socket.
    pub(super) fn send_waiting(&mut self, now: Now, host: &mut EndHost) {
        let ingress = std::mem::take(&mut host.ingress);
        ingress.waiting.into_iter().for_each(|message| self.offer(now, message, host));
        if ingress.overflow > 0
            && host.sender().is_some_and(|it| it.skip(ingress.overflow).is_err())
        {
            self.checker.refused(now.elapsed(), ingress.overflow);
        }
    }

    fn offer(&mut self, now: Now, Unsent { index, at, len }: Unsent, host: &mut EndHost) {
        let (clock, epoch) = (host.host.clock, host.epoch.map_or(0, |epoch| epoch.0));
        let Some(sender) = host.sender() else { return };
        self.buffer.resize(len, 0);
        self.payloads.fill(index, &mut self.buffer);
        match sender.send(clock.read(now.at), clock.read(at), &self.buffer) {
            Ok(seq) => self.checker.numbered(index, epoch, seq.0),
            Err(_) => self.checker.refused(now.elapsed(), 1),
        }
    }
}

//! The two applications of one stream: one sends the traffic, and the other feeds the checker.

use std::iter::Peekable;

use fastrand::Rng;

use super::Now;
use super::end::{EndHost, Unsent};
use super::host::Socket;
use crate::checker::Checker;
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
    pub(super) fn send(&mut self, now: Now, len: usize, ends: &mut [EndHost]) {
        let message = Unsent { index: self.checker.sent(now.elapsed(), len), at: now.at, len };
        let (mut taken, mut refused) = (false, false);
        for place in 0..self.hosts(End::Sender).len() {
            let host = &mut ends[self.hosts(End::Sender)[place]];
            if host.host.is_paused() {
                host.ingress.push(host.host.socket_bytes, len, || message);
                taken = true;
            } else if let Some(accepted) = self.offer(now, message, host) {
                taken |= accepted;
                refused |= !accepted;
            }
        }
        if refused && !taken {
            self.checker.refused(now.elapsed(), 1);
        }
    }

    /// Gives a host that has woken the messages that wait in its ingress socket.
    pub(super) fn send_waiting(&mut self, now: Now, host: &mut EndHost) {
        let Socket { waiting, overflow, .. } = std::mem::take(&mut host.ingress);
        let outcomes = waiting.into_iter().map(|message| self.offer(now, message, host));
        let mut refused = outcomes.filter(|&accepted| accepted == Some(false)).count() as u64;
        if overflow > 0 && host.sender().is_some_and(|sender| sender.skip(overflow).is_err()) {
            refused += overflow;
        }
        self.checker.refused(now.elapsed(), refused);
    }

    /// Returns whether the sender accepted the message, or `None` if it is not running.
    fn offer(&mut self, now: Now, message: Unsent, host: &mut EndHost) -> Option<bool> {
        let (clock, epoch) = (host.host.clock, host.epoch.map_or(0, |epoch| epoch.0));
        let sender = host.sender()?;
        self.buffer.resize(message.len, 0);
        self.payloads.fill(message.index, &mut self.buffer);
        let outcome = sender.send(clock.read(now.at), clock.read(message.at), &self.buffer);
        Some(outcome.map(|seq| self.checker.numbered(message.index, epoch, seq.0)).is_ok())
    }
}

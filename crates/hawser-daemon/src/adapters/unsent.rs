//! Messages for an application on another host, which may still be in this host's kernel.
//!
//! While that host or its router does not answer ARP or neighbour discovery, a send succeeds all the same. The
//! kernel holds the datagram for up to three seconds, and then sends it or drops it. Nothing can take it back. So
//! such a message is named as late or as lost once its fate is known, and no more are sent behind it.

use std::net::IpAddr;

use hawser::now;
use hawser::runtime::backlog::{StreamEvent, only};
use hawser::stats::Failures;
use hawser_io::{NextHop, Socket};
use hawser_proto::{Seq, Time, TimeDelta};

/// How long a socket has unsent datagrams before the kernel is asked why, and between two such questions. A
/// neighbour that is there answers sooner.
const ASK_AFTER: TimeDelta = TimeDelta::from_millis(10);

/// What one socket has sent to one address, since it last had nothing waiting.
#[derive(Default)]
pub(super) struct Unsent {
    /// Each with its `valid_until`.
    messages: Vec<(Seq, Time)>,
    ask_at: Time,
    is_held: bool,
}

impl Unsent {
    /// Whether the kernel was waiting for the next hop at the last [`look`](Self::look). Send nothing then.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Takes note of a message that the kernel has taken, and that has not been reported.
    pub fn note(&mut self, to: IpAddr, seq: Seq, valid_until: Time) {
        if to.is_loopback() {
            return;
        }
        if self.messages.is_empty() {
            self.ask_at = now() + ASK_AFTER;
        }
        self.messages.push((seq, valid_until));
    }

    /// Call it before each send, and periodically. If a wait has ended, it returns the messages that the kernel has
    /// dropped, or may have sent late.
    pub fn look(&mut self, socket: &Socket, to: IpAddr) -> Vec<StreamEvent> {
        if self.messages.is_empty() && !self.is_held {
            return Vec::new();
        }
        let has_unsent = socket.has_unsent();
        if has_unsent && now() < self.ask_at {
            return Vec::new();
        }
        let hop = if has_unsent || self.is_held { NextHop::towards(to) } else { NextHop::Known };
        if has_unsent && hop == NextHop::Resolving {
            (self.is_held, self.ask_at) = (true, now() + ASK_AFTER);
            return Vec::new();
        }
        let (was_held, now) = (std::mem::take(&mut self.is_held), now());
        let event = |(seq, valid_until)| match hop {
            NextHop::Known => (now > valid_until).then(|| StreamEvent::Late(only(seq))),
            NextHop::Resolving | NextHop::Unknown => Some(StreamEvent::lost(only(seq))),
        };
        self.messages.drain(..).filter(|_| was_held).filter_map(event).collect()
    }

    /// Nothing can be named once its epoch has ended. So this names all that is held as late, which it may be.
    pub fn end_epoch(&mut self) -> Vec<StreamEvent> {
        let held = self.messages.drain(..).filter(|_| self.is_held);
        held.map(|(seq, _)| StreamEvent::Late(only(seq))).collect()
    }
}

/// Counts one of the events that [`Unsent`] gives.
pub(super) fn count(event: &StreamEvent, failures: &mut Failures) {
    match event {
        StreamEvent::Late(_) => failures.late += 1,
        _ => failures.lost += 1,
    }
}

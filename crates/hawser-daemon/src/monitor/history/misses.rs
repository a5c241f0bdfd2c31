//! Which of a stream's misses are a trouble.
//!
//! A TCP transfer in a tunnel speeds up until its packets are shed, and sends those again. Only the misses that
//! it causes itself in that way are left out.

use hawser::stats::{ProtocolStats, StreamSnapshot};

use super::share;
use crate::monitor::counters::Messages;

/// The share of messages that the promise allows to miss.
const ALLOWED_MISS: f64 = 0.001;
/// While packets are shed, the others wait for nearly their whole deadline, and any further delay loses them too.
/// So many losses are excused for each one that was shed. A transfer that has none shed has no excuse.
const LOST_FOR_EACH_SHED: u64 = 10;

/// A stream's counts at one time, or their increase.
#[derive(Clone, Copy, Default)]
pub struct Misses {
    messages: Messages,
    given_up: u64,
    transfer_packets: u64,
    transfer_packets_shed: u64,
}

impl Misses {
    pub fn new(messages: Messages, stream: &StreamSnapshot) -> Self {
        Self {
            messages,
            given_up: if let ProtocolStats::Receiver(it) = &stream.protocol {
                it.given_up
            } else {
                0
            },
            transfer_packets: stream.failures.transfer_packets,
            transfer_packets_shed: stream.failures.transfer_packets_shed,
        }
    }

    pub fn since(&self, earlier: &Self) -> Self {
        let increase = |count: fn(&Self) -> u64| count(self).saturating_sub(count(earlier));
        Self {
            messages: self.messages.since(&earlier.messages),
            given_up: increase(|it| it.given_up),
            transfer_packets: increase(|it| it.transfer_packets),
            transfer_packets_shed: increase(|it| it.transfer_packets_shed),
        }
    }

    /// The share of all messages that were missed.
    pub fn ratio(&self) -> f64 {
        let missed = self.messages.missed().max(self.messages.peer_lost);
        share(missed, self.messages.numbered()).unwrap_or(0.0).min(1.0)
    }

    pub fn are_too_many(&self) -> bool {
        let Messages { sent, received, lost, paused, .. } = self.messages;
        let (missed, numbered) = (self.messages.missed() as f64, self.messages.numbered() as f64);
        let (excused, among) = if sent > 0 {
            // A sender knows what it shed, so a few commands are not hidden by a big download. One miss alone is.
            let others = sent.saturating_sub(self.transfer_packets) as f64;
            let excused = self.transfer_packets_shed.saturating_sub(paused);
            (excused as f64, others.max(1.0 / ALLOWED_MISS).min(numbered))
        } else {
            // A receiver cannot see what it lacks, so the transfers are taken to have had their share.
            let lost = lost.saturating_sub(paused);
            let shed = lost.saturating_sub(self.given_up);
            let by_a_full_queue = lost.min(shed.saturating_mul(LOST_FOR_EACH_SHED));
            (
                by_a_full_queue as f64 * share(self.transfer_packets, received).unwrap_or(0.0),
                numbered,
            )
        };
        (missed - excused) / among > ALLOWED_MISS
    }
}

//! What was offered to each hop in the forward direction, and what became of it.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::sharing::Attachment;
use super::{Dropped, Link};
use crate::histogram::slot;
use crate::scenario::{Direction, Hop};
use crate::time::Nanos;

/// The tallies of any number of links, by path and hop.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wire {
    paths: Vec<[HopTally; 2]>,
    tcp_share: Option<f64>,
}

impl Wire {
    /// Adds what a link has been offered so far, unless it runs backwards.
    pub fn add<Tag>(&mut self, link: &Link<Tag>) {
        if link.id.direction == Direction::Forward {
            slot(&mut self.paths, link.id.path)[link.id.hop as usize].merge(&link.tally);
        }
        self.add_tcp_share(link.bottleneck.as_ref().and_then(Attachment::tcp_share));
    }

    /// Adds the tallies of other links.
    pub fn merge(&mut self, other: &Self) {
        for (path, hops) in other.paths.iter().enumerate() {
            let ours = slot(&mut self.paths, path);
            ours.iter_mut().zip(hops).for_each(|(ours, theirs)| ours.merge(theirs));
        }
        self.add_tcp_share(other.tcp_share);
    }

    /// The least share of a bottleneck's capacity that its TCP flows got, if any has such flows.
    pub fn tcp_share(&self) -> Option<f64> {
        self.tcp_share
    }

    /// One hop's tally, over all streams.
    pub fn hop(&self, path: usize, hop: Hop) -> &HopTally {
        static EMPTY: HopTally = HopTally { slots: Vec::new() };
        self.paths.get(path).map_or(&EMPTY, |hops| &hops[hop as usize])
    }

    fn add_tcp_share(&mut self, share: Option<f64>) {
        self.tcp_share = self.tcp_share.into_iter().chain(share).reduce(f64::min);
    }
}

/// What a hop was offered between the scenario's start and its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopTally {
    /// In each slot of the timeline.
    pub slots: Vec<Flow>,
}

impl HopTally {
    /// In the whole run.
    pub fn total(&self) -> Flow {
        let mut total = Flow::default();
        self.slots.iter().for_each(|flow| total += *flow);
        total
    }

    fn merge(&mut self, other: &Self) {
        for (index, flow) in other.slots.iter().enumerate() {
            *slot(&mut self.slots, index) += *flow;
        }
    }
}

/// Datagrams offered to a hop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    /// Their bytes, with IP and UDP headers.
    pub bytes: u64,
    /// Their number.
    pub datagrams: u64,
    /// Those that the hop's own losses or a cut took.
    pub lost: u64,
    /// Those that found the queue full, or that a radio discarded for their age.
    pub overflowed: u64,
    /// Those over the MTU.
    pub oversized: u64,
    /// The sum of the queueing delays of those that the hop carried.
    pub total_queueing: Nanos,
    /// The longest of those delays.
    pub max_queueing: Nanos,
}

impl Flow {
    /// The share that the hop did not carry, for whatever reason.
    pub fn dropped_share(&self) -> f64 {
        self.dropped() as f64 / self.datagrams.max(1) as f64
    }

    /// The mean queueing delay of the datagrams that the hop carried, if there were any.
    pub fn mean_queueing(&self) -> Option<Nanos> {
        self.total_queueing.checked_div(self.datagrams - self.dropped())
    }

    fn dropped(&self) -> u64 {
        self.lost + self.overflowed + self.oversized
    }

    pub(super) fn count_offered(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        self.datagrams += 1;
    }

    /// Counts what became of a datagram: its queueing delay, or why it was dropped.
    pub(super) fn count_outcome(&mut self, outcome: Result<Nanos, Dropped>) {
        match outcome {
            Ok(queueing) => {
                self.total_queueing += queueing;
                self.max_queueing = self.max_queueing.max(queueing);
            }
            Err(Dropped::Cut | Dropped::Lost) => self.lost += 1,
            Err(Dropped::QueueFull) => self.overflowed += 1,
            Err(Dropped::OverMtu) => self.oversized += 1,
        }
    }
}

impl AddAssign for Flow {
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.datagrams += other.datagrams;
        self.lost += other.lost;
        self.overflowed += other.overflowed;
        self.oversized += other.oversized;
        self.total_queueing += other.total_queueing;
        self.max_queueing = self.max_queueing.max(other.max_queueing);
    }
}

//! What was offered to each hop in the forward direction, and what became of it.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::{Dropped, Link};
use crate::histogram::slot;
use crate::scenario::{Direction, Hop};

/// The tallies of any number of links, by path and hop.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wire {
    paths: Vec<[HopTally; 2]>,
}

impl Wire {
    /// Adds what a link has been offered so far, unless it runs backwards.
    pub fn add<Tag>(&mut self, link: &Link<Tag>) {
        if link.id.direction == Direction::Forward {
            slot(&mut self.paths, link.id.path)[link.id.hop as usize].merge(&link.tally);
        }
    }

    /// Adds the tallies of other links.
    pub fn merge(&mut self, other: &Self) {
        for (path, hops) in other.paths.iter().enumerate() {
            let ours = slot(&mut self.paths, path);
            ours.iter_mut().zip(hops).for_each(|(ours, theirs)| ours.merge(theirs));
        }
    }

    /// One hop's tally, over all streams.
    pub fn hop(&self, path: usize, hop: Hop) -> &HopTally {
        static EMPTY: HopTally = HopTally { slots: Vec::new() };
        self.paths.get(path).map_or(&EMPTY, |hops| &hops[hop as usize])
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
    /// Those that found the queue full.
    pub overflowed: u64,
    /// Those over the MTU.
    pub oversized: u64,
}

impl Flow {
    /// The share that the hop did not carry, for whatever reason.
    pub fn dropped_share(&self) -> f64 {
        (self.lost + self.overflowed + self.oversized) as f64 / self.datagrams.max(1) as f64
    }

    pub(super) fn count(&mut self, bytes: usize, dropped: Option<Dropped>) {
        self.bytes += bytes as u64;
        self.datagrams += 1;
        match dropped {
            Some(Dropped::Cut | Dropped::Lost) => self.lost += 1,
            Some(Dropped::QueueFull) => self.overflowed += 1,
            Some(Dropped::OverMtu) => self.oversized += 1,
            None => {}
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
    }
}

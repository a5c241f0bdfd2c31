//! What has become of a receive stream's messages, between the protocol and the application.
//!
//! A message is *held* until it is settled, once: as taken, or as missed, which is late or lost. Its sender is told
//! nothing of it until then. Gateways, rings and the library all keep this record.

use std::collections::BTreeSet;

use hawser_proto::{Epoch, Seq, Undelivered};

/// The record of one stream.
#[derive(Debug, Default)]
pub struct Outcomes {
    /// The latest epoch, and how many of its messages have been missed.
    epoch: u64,
    missed: u64,
    /// Some of that epoch have gone to a socket that this host cannot see.
    pub is_unseen: bool,
    /// A slow reader may still have some of earlier epochs.
    held: BTreeSet<(u64, Seq)>,
}

impl Outcomes {
    /// A new epoch begins.
    pub fn begin(&mut self, epoch: Epoch) {
        (self.epoch, self.missed, self.is_unseen) = (epoch.0, 0, false);
    }

    /// The message waits for its application.
    pub fn hold(&mut self, epoch: Epoch, seq: Seq) {
        self.held.insert((epoch.0, seq));
    }

    /// The message waits no longer. Returns false if it was not held, as when it has been settled before.
    pub fn settle(&mut self, epoch: Epoch, seq: Seq) -> bool {
        self.held.remove(&(epoch.0, seq))
    }

    /// How many messages wait, of any epoch.
    pub fn held(&self) -> u64 {
        self.held.len() as u64
    }

    /// So many more messages were late or lost. An epoch that has ended has no sender to tell.
    pub fn miss(&mut self, epoch: Epoch, count: u64) {
        self.missed += if epoch.0 == self.epoch { count } else { 0 };
    }

    /// What the sender must not count as received.
    pub fn undelivered(&self) -> Undelivered {
        let first = self.held.range((self.epoch, Seq(0))..).next().filter(|it| it.0 == self.epoch);
        Undelivered {
            epoch: Epoch(self.epoch),
            held_from: first.map(|it| it.1),
            lost: self.missed,
            is_unseen: self.is_unseen,
        }
    }
}

//! The numbers that the sending applications were told, where a driver can see them.

use std::collections::VecDeque;

use super::remember;

/// The latest epochs, as the senders saw them.
#[derive(Debug, Default)]
pub(super) struct SentEpochs(VecDeque<SentEpoch>);

/// What a sender has numbered in one epoch.
#[derive(Clone, Copy, Debug)]
pub(super) struct SentEpoch {
    id: u64,
    /// The index of the message with number zero, once a message has a number.
    pub(super) base: Option<u64>,
    /// How many numbers are used.
    pub(super) next: u64,
    /// The sender's host.
    pub(super) host: usize,
    /// The sender has ended it, or was killed.
    pub(super) is_left: bool,
}

impl SentEpochs {
    pub(super) fn get(&self, id: u64) -> Option<SentEpoch> {
        self.0.iter().rfind(|epoch| epoch.id == id).copied()
    }

    /// The epoch with this id, which is added if it is new.
    pub(super) fn entry(&mut self, id: u64) -> &mut SentEpoch {
        let place = self.0.iter().rposition(|epoch| epoch.id == id).unwrap_or_else(|| {
            remember(&mut self.0, SentEpoch { id, base: None, next: 0, host: 0, is_left: false });
            self.0.len() - 1
        });
        &mut self.0[place]
    }
}

impl SentEpoch {
    /// Message `index` got the number `seq`. Returns whether that is the right one.
    pub(super) fn number(&mut self, index: u64, seq: u64) -> bool {
        let base = index.wrapping_sub(seq);
        let expected = std::mem::replace(&mut self.next, seq.saturating_add(1));
        *self.base.get_or_insert(base) == base && seq == expected
    }
}

//! Messages that wait for a steady latency, and for which the decoder has no more room, or that a forwarder has sent
//! before their turn.

use std::collections::BTreeMap;

use hawser_wire::Seq;
use hawser_wire::format::symbol::Label;

/// The most memory for one stream. It is 13 s at 40 Mbit/s.
const CAPACITY: usize = 64 << 20;
/// What a message costs beside its bytes.
const OVERHEAD: usize = 64;

#[derive(Default)]
pub struct Held {
    messages: BTreeMap<Seq, (Label, Vec<u8>)>,
    size: usize,
}

impl Held {
    pub fn first(&self) -> Option<Label> {
        self.messages.values().next().map(|&(label, _)| label)
    }

    pub fn contains(&self, seq: Seq) -> bool {
        self.messages.contains_key(&seq)
    }

    /// Drops the message if there is no room. It is then a loss, since it must not be early.
    pub fn push(&mut self, label: Label, bytes: Vec<u8>) {
        if self.size + OVERHEAD + bytes.len() <= CAPACITY {
            self.size += OVERHEAD + bytes.len();
            self.messages.insert(label.seq, (label, bytes));
        }
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (_, (_, bytes)) = self.messages.pop_first()?;
        self.size -= OVERHEAD + bytes.len();
        Some(bytes)
    }
}

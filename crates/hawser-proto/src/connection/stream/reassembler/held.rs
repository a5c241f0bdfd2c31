//! Messages that wait for a steady latency, and for which the decoder has no more room.

use std::collections::VecDeque;

use hawser_wire::format::symbol::Label;

/// The most memory for one stream. It is 13 s at 40 Mbit/s.
const CAPACITY: usize = 64 << 20;
/// What a message costs beside its bytes.
const OVERHEAD: usize = 64;

/// In ascending order.
#[derive(Default)]
pub struct Held {
    messages: VecDeque<(Label, Vec<u8>)>,
    size: usize,
}

impl Held {
    pub fn first(&self) -> Option<Label> {
        self.messages.front().map(|&(label, _)| label)
    }

    /// Drops the message if there is no room. It is then a loss, since it must not be early.
    pub fn push(&mut self, label: Label, bytes: Vec<u8>) {
        if self.size + OVERHEAD + bytes.len() <= CAPACITY {
            self.size += OVERHEAD + bytes.len();
            self.messages.push_back((label, bytes));
        }
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (_, bytes) = self.messages.pop_front()?;
        self.size -= OVERHEAD + bytes.len();
        Some(bytes)
    }
}

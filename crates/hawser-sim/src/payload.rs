//! The bytes of each message, made so that any of them can be checked without keeping a copy.

use crate::scenario::{Scenario, StreamRef};
use crate::seed::Seed;

/// Makes and checks the messages of one stream. A message's index is its place among all that the
/// application sent, whatever became of them.
///
/// A message is a row of 64-bit words: first its index, masked by the stream's key, then an
/// arithmetic sequence whose start and step depend on the stream and the index. So a byte from
/// another message, or another place in this one, shows.
#[derive(Clone, Copy, Debug)]
pub struct Payloads(Seed);

impl Payloads {
    /// The payloads of `stream`.
    pub fn new(scenario: &Scenario, stream: impl Into<StreamRef>) -> Self {
        Self(scenario.seed_for("payload", stream))
    }

    /// Writes message `index`, at the length of `message`.
    pub fn fill(&self, index: u64, message: &mut [u8]) {
        let (head, body) = message.split_at_mut(message.len().min(8));
        head.copy_from_slice(&self.head(index)[..head.len()]);
        let (words, tail) = body.as_chunks_mut();
        let mut next = self.sequence(index);
        words.iter_mut().for_each(|word| *word = next().to_le_bytes());
        tail.copy_from_slice(&next().to_le_bytes()[..tail.len()]);
    }

    /// Whether `message` is what [`fill`](Self::fill) writes for `index` at that length.
    pub fn matches(&self, index: u64, message: &[u8]) -> bool {
        let (head, body) = message.split_at(message.len().min(8));
        let (words, tail) = body.as_chunks();
        let mut next = self.sequence(index);
        let wrong = words.iter().fold(0, |bits, word| bits | (u64::from_le_bytes(*word) ^ next()));
        wrong == 0 && self.head(index).starts_with(head) && next().to_le_bytes().starts_with(tail)
    }

    /// The index that a message claims, if it is long enough to hold one.
    pub fn index(&self, message: &[u8]) -> Option<u64> {
        message.first_chunk().map(|head| u64::from_le_bytes(*head) ^ self.0.0)
    }

    fn head(&self, index: u64) -> [u8; 8] {
        (index ^ self.0.0).to_le_bytes()
    }

    fn sequence(&self, index: u64) -> impl FnMut() -> u64 {
        let start = self.0.child(index);
        let (mut word, step) = (start.0, start.child(0).0 | 1);
        move || {
            word = word.wrapping_add(step);
            word
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_shows() {
        let payloads = Payloads(Seed(1));
        for len in [1, 7, 8, 9, 16, 33, 1200] {
            let mut message = vec![0; len];
            payloads.fill(70_000, &mut message);
            assert!(payloads.matches(70_000, &message));
            assert!(!payloads.matches(70_001, &message));
            assert_eq!(payloads.index(&message), (len >= 8).then_some(70_000));
            for at in 0..len {
                message[at] ^= 0x10;
                assert!(!payloads.matches(70_000, &message), "byte {at} of {len}");
                message[at] ^= 0x10;
            }
        }
    }
}

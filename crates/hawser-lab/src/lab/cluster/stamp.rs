//! Send times that a message carries to a checker on another host.
//!
//! A stamp and its checksum are XORed into three words of the payload. Removing the stamp restores
//! the original payload, so every byte is still checked.

use hawser_sim::payload::Payloads;
use hawser_sim::seed::Seed;
use hawser_sim::time::Nanos;

/// What a console knows just before a send. The send's own duration is told by later stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// The time just before this send.
    pub at: Nanos,
    /// When the stream's previous send had returned.
    pub previous_by: Nanos,
    /// The longest that any of its sends has taken, in microseconds.
    pub slowest_us: u32,
}

impl Stamp {
    /// XORs the stamp into message `index`, which has at least 32 bytes.
    pub fn apply(self, index: u64, message: &mut [u8]) {
        let check =
            Seed(index).child(self.at).child(self.previous_by).child(self.slowest_us.into());
        let words = [self.at, self.previous_by, check.0 << 32 | u64::from(self.slowest_us)];
        for (position, word) in message[8..32].as_chunks_mut().0.iter_mut().zip(words) {
            *position = (u64::from_le_bytes(*position) ^ word).to_le_bytes();
        }
    }

    /// Removes the stamp, and returns it with the message's index. A corrupted message has no valid
    /// stamp, and stays corrupted.
    pub fn remove(payloads: &Payloads, message: &mut [u8]) -> Option<(u64, Self)> {
        let index = payloads.index(message)?;
        let head = message.first_chunk_mut::<32>()?;
        let mut plain = [0; 32];
        payloads.fill(index, &mut plain);
        let word = |n: usize| {
            u64::from_le_bytes(head.as_chunks().0[n]) ^ u64::from_le_bytes(plain.as_chunks().0[n])
        };
        let stamp = Self { at: word(1), previous_by: word(2), slowest_us: word(3) as u32 };
        stamp.apply(index, head);
        (*head == plain).then_some((index, stamp))
    }

    /// Records that the send with this stamp had returned `by` this time.
    pub fn returned(&mut self, by: Nanos) {
        let took = (by - self.at).div_ceil(1_000).try_into().unwrap_or(u32::MAX);
        self.slowest_us = self.slowest_us.max(took);
        self.previous_by = by;
    }

    /// The latest that a send which began at `at`, before this one, can have returned.
    pub fn bounds(self, at: Nanos) -> Nanos {
        self.previous_by.min(at + Nanos::from(self.slowest_us) * 1_000)
    }
}

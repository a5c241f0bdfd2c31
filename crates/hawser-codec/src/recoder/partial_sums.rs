//! Partial sums for future recoded packets, computed several at a time in one pass over the window.
//!
//! With hundreds of streams, the cost of a dense combination is the cost of fetching the window
//! from memory. Most of the window is the same for the next few combinations, so that part is added
//! to all of them while it is in the cache. Each is later completed with only the oldest and the
//! newest entries.

use std::collections::VecDeque;

use super::Held;
use crate::MAX_NAMED;
use crate::buffer::{Buffer, LINE};
use crate::field::Kernel;

#[derive(Default)]
pub(super) struct PartialSums {
    /// Number of sums computed in one pass; zero turns precomputation off.
    size: usize,
    /// The sums that have not been drawn. Their seeds count up from `first_seed`.
    left: usize,
    first_seed: u16,
    /// The sums over the entries that are marked as precomputed, one after another, in whole cache lines.
    sums: Buffer,
    /// How many entries were marked.
    sources: usize,
    /// Kept for its capacity.
    factors: Vec<u8>,
}

impl PartialSums {
    /// With `size` sums in a pass, each combination fetches `capacity / size` entries for the pass. It fetches
    /// `size` more to be completed, unless the one before has just done so. For packets that come singly, the
    /// best size is the square root of `capacity`. For frames of eight it is nearly three times that.
    pub fn for_capacity(capacity: usize) -> Self {
        Self { size: capacity.isqrt() * 3 / 2, ..Self::default() }
    }

    /// Takes a seed and its partial sum, unless a source in that sum is no longer held and chosen.
    /// `chosen` is the number of precomputed entries that are, and is kept true. The sum may end in zeros.
    pub fn draw(
        &mut self,
        seed: u16,
        chosen: &mut usize,
        held: &mut VecDeque<Held>,
    ) -> Option<(u16, &[u8])> {
        if self.size > 0 && self.left == 0 {
            self.fill(seed, held);
            *chosen = self.sources;
        }
        // Discard only this sum, so that no traffic pattern can force a new pass for every packet.
        self.left = self.left.checked_sub(1)?;
        let (seed, len) =
            (self.first_seed.wrapping_add(self.left as u16), self.sums.len() / self.size);
        (*chosen == self.sources).then(|| (seed, &self.sums[self.left * len..][..len]))
    }

    fn fill(&mut self, seed: u16, held: &mut VecDeque<Held>) {
        let (mut terms, mut longest): ([&[u8]; MAX_NAMED], _) = ([&[]; MAX_NAMED], 0);
        (self.left, self.first_seed, self.sources) = (self.size, seed, 0);
        let mut numbers = [0; MAX_NAMED];
        for (index, held) in held.iter_mut().enumerate() {
            // Skip the oldest entries: they will be dropped before the last sum is used.
            held.precomputed = held.chosen && held.is_source() && index + 1 >= self.size;
            if held.precomputed {
                (terms[self.sources], numbers[self.sources]) = (&held.bytes, held.first);
                (longest, self.sources) = (longest.max(held.bytes.len()), self.sources + 1);
            }
        }
        self.factors.resize(self.size * self.sources, 0);
        Kernel::best().write_coefficients(seed, &numbers[..self.sources], &mut self.factors);
        self.sums.truncate(0);
        self.sums.pad_to(self.size * longest.next_multiple_of(LINE));
        Kernel::best().add_to_sums(&mut self.sums, &terms[..self.sources], &self.factors);
    }
}

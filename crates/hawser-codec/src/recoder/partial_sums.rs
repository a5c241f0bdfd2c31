//! Partial sums for future recoded packets, computed several at a time in one pass over the window.
//!
//! With hundreds of streams, the cost of a dense combination is the cost of fetching the window
//! from memory. Most of the window is the same for the next few combinations, so that part is added
//! to all of them while it is in the cache. Each is later completed with only the oldest and the
//! newest entries.

use std::collections::VecDeque;

use super::Held;
use crate::buffer::{Buffer, BufferPool};
use crate::coefficient;
use crate::field::{Kernel, Term};

/// Number of sources that are added to every sum before the next are fetched. They fit the L1
/// cache.
const PASS: usize = 24;

#[derive(Default)]
pub(super) struct PartialSums {
    /// Number of sums computed in one pass; zero turns precomputation off.
    size: usize,
    /// Each sum's seed, and its value over the entries that are marked as precomputed.
    sums: Vec<(u16, Buffer)>,
    /// How many entries were marked.
    sources: usize,
}

impl PartialSums {
    /// With `size` sums in a pass, each combination fetches `capacity / size + size` entries. That
    /// is smallest when `size` is the square root of `capacity`.
    pub fn for_capacity(capacity: usize) -> Self {
        Self { size: capacity.isqrt(), ..Self::default() }
    }

    /// Takes a seed and its partial sum, unless a source in that sum is no longer held and chosen.
    pub fn draw(
        &mut self,
        seed: u16,
        held: &mut VecDeque<Held>,
        spares: &mut BufferPool,
    ) -> Option<(u16, Buffer)> {
        if self.size > 0 && self.sums.is_empty() {
            self.fill(seed, held, spares);
        }
        let (seed, sum) = self.sums.pop()?;
        if held.iter().filter(|held| held.precomputed && held.chosen).count() == self.sources {
            return Some((seed, sum));
        }
        // Discard only this sum, so that no traffic pattern can force a new pass for every packet.
        spares.give(sum);
        None
    }

    fn fill(&mut self, seed: u16, held: &mut VecDeque<Held>, spares: &mut BufferPool) {
        let mut longest = 0;
        self.sources = 0;
        for (index, held) in held.iter_mut().enumerate() {
            // Skip the oldest entries: they will be dropped before the last sum is used.
            held.precomputed = held.chosen && held.is_source() && index + 1 >= self.size;
            if held.precomputed {
                (longest, self.sources) = (longest.max(held.bytes.len()), self.sources + 1);
            }
        }
        let seeds = (0..self.size).map(|step| seed.wrapping_add(step as u16));
        self.sums.extend(seeds.map(|seed| (seed, spares.zeros(longest))));

        let mut precomputed = held.iter().filter(|held| held.precomputed);
        let (mut numbers, mut terms): (_, [Term<'_>; PASS]) = ([0; PASS], [(0, &[]); PASS]);
        for done in (0..self.sources).step_by(PASS) {
            let terms = &mut terms[..PASS.min(self.sources - done)];
            for ((term, number), held) in terms.iter_mut().zip(&mut numbers).zip(&mut precomputed) {
                (term.1, *number) = (&held.bytes, held.first);
            }
            for (seed, sum) in &mut self.sums {
                for (term, &number) in terms.iter_mut().zip(&numbers) {
                    term.0 = coefficient(*seed, number);
                }
                Kernel::best().add_terms(sum, terms);
            }
        }
    }
}

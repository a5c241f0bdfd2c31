//! Mixes that are begun ahead of time, several in one pass over the window.
//!
//! Among hundreds of streams a dense mix costs what it costs to fetch the window. Most of that
//! window is the same for the next few mixes, so its share of all of them is summed while it is in
//! the cache. Each is then finished with only the oldest and the newest entries.

use std::collections::VecDeque;

use super::Held;
use crate::coefficient;
use crate::field::{Kernel, Term};
use crate::slot::{Slot, Spares};

/// Sources that are added to every sum before the next are fetched. They fit the first-level cache.
const PASS: usize = 24;

#[derive(Default)]
pub(super) struct Stock {
    /// How many are begun together; zero if none are.
    size: usize,
    /// Each one's seed, and its sum over the entries that are marked as stocked.
    sums: Vec<(u16, Slot)>,
    /// How many entries were marked.
    sources: usize,
}

impl Stock {
    /// With `size` mixes to a pass, each fetches `capacity / size + size` entries. That is least at
    /// the square root.
    pub fn for_capacity(capacity: usize) -> Self {
        Self { size: capacity.isqrt(), ..Self::default() }
    }

    /// A seed and a begun sum, unless some source in it is no longer held and chosen.
    pub fn draw(
        &mut self,
        seed: u16,
        held: &mut VecDeque<Held>,
        spares: &mut Spares,
    ) -> Option<(u16, Slot)> {
        if self.size > 0 && self.sums.is_empty() {
            self.fill(seed, held, spares);
        }
        let (seed, sum) = self.sums.pop()?;
        if held.iter().filter(|held| held.stocked && held.chosen).count() == self.sources {
            return Some((seed, sum));
        }
        // The others go one by one too, so that no traffic can force a new pass for every mix.
        spares.give(sum);
        None
    }

    fn fill(&mut self, seed: u16, held: &mut VecDeque<Held>, spares: &mut Spares) {
        let mut longest = 0;
        self.sources = 0;
        for (place, held) in held.iter_mut().enumerate() {
            // The oldest will have gone before the last of these mixes is finished.
            held.stocked = held.chosen && held.is_source() && place + 1 >= self.size;
            if held.stocked {
                (longest, self.sources) = (longest.max(held.bytes.len()), self.sources + 1);
            }
        }
        let seeds = (0..self.size).map(|step| seed.wrapping_add(step as u16));
        self.sums.extend(seeds.map(|seed| (seed, spares.zeros(longest))));

        let mut stocked = held.iter().filter(|held| held.stocked);
        let (mut numbers, mut terms): (_, [Term<'_>; PASS]) = ([0; PASS], [(0, &[]); PASS]);
        for done in (0..self.sources).step_by(PASS) {
            let terms = &mut terms[..PASS.min(self.sources - done)];
            for ((term, number), held) in terms.iter_mut().zip(&mut numbers).zip(&mut stocked) {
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

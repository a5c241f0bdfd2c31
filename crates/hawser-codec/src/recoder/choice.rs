//! The sources that go into a combination.
//!
//! Choosing them takes a walk over the whole window. But usually every entry is chosen, and only one or two
//! have changed since the last combination. The choice is then kept, and changed as entries come and go.

use std::collections::VecDeque;

use super::Held;
use super::selection::Selection;
use crate::equation::SEED_LEN;
use crate::{MAX_NAMED, max_header_len};

/// The entries that are marked as chosen.
#[derive(Default)]
pub(super) struct Choice {
    /// The numbers of the sources.
    pub seeded: Selection,
    pub count: usize,
    /// The length of the longest payload, and how many sources have it.
    pub longest: usize,
    longest_count: usize,
}

impl Choice {
    /// Marks one copy of each source that fits.
    pub fn of_sources(entries: &mut VecDeque<Held>, room: usize) -> Self {
        let mut choice = Self::default();
        // Sources mostly arrive in order, so collect a run of those just before the selection, and
        // insert it at once.
        let mut run = 0..0;
        for held in entries.iter_mut().rev() {
            held.chosen = held.is_source() && max_header_len(1) + held.bytes.len() <= room;
            if !held.chosen {
                continue;
            }
            let seeded = &mut choice.seeded;
            if held.first + 1 == run.start && seeded.span().end - held.first <= MAX_NAMED as u64 {
                run.start -= 1;
            } else {
                seeded.insert_all(run);
                held.chosen = seeded.try_insert(held.first);
                run = seeded.span().start..seeded.span().start;
            }
            choice.count_if_chosen(held);
        }
        choice.seeded.insert_all(run);
        if !choice.fits(room) && !choice.seeded.is_empty() {
            // A single run always fits, so some remain.
            choice.seeded.shrink_to(room - SEED_LEN - choice.longest);
            choice = Self { seeded: choice.seeded, ..Self::default() };
            for held in entries.iter_mut().filter(|held| held.chosen) {
                held.chosen = choice.seeded.contains(held.first);
                choice.count_if_chosen(held);
            }
        }
        choice
    }

    /// The sources of a sum. No entry is marked.
    pub fn of_sum(seeded: Selection, longest: usize) -> Self {
        Self { seeded, longest, ..Self::default() }
    }

    /// Whether a combination of its sources takes at most `room` bytes.
    pub fn fits(&self, room: usize) -> bool {
        SEED_LEN + self.seeded.wire_len() + self.longest <= room
    }

    /// Marks and adds a new entry, if it is a source that the others leave room for.
    pub fn try_add(&mut self, held: &mut Held) -> bool {
        held.chosen = held.is_source() && self.seeded.try_insert(held.first);
        self.count_if_chosen(held);
        held.chosen
    }

    /// Takes out a source. Returns false if the longest payload is then no longer known.
    pub fn try_remove(&mut self, held: &Held) -> bool {
        self.count -= 1;
        self.longest_count -= usize::from(held.bytes.len() == self.longest);
        self.seeded.remove(held.first);
        self.longest_count > 0
    }

    fn count_if_chosen(&mut self, held: &Held) {
        if held.chosen {
            self.count += 1;
            if held.bytes.len() > self.longest {
                (self.longest, self.longest_count) = (held.bytes.len(), 0);
            }
            self.longest_count += usize::from(held.bytes.len() == self.longest);
        }
    }
}

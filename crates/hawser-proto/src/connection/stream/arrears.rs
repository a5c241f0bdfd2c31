//! How long a stream's symbols wait for the thread to deliver them.

use std::collections::VecDeque;

use hawser_wire::{Time, TimeDelta};

const RESOLUTION: TimeDelta = TimeDelta::from_millis(1);
/// With more, the newest symbols are dated later than they came.
const MAX_DATES: usize = 256;

/// Each entry has a time at which a round of polling left the stream unfinished, and the end of its symbols then.
#[derive(Default)]
pub struct Arrears(VecDeque<(Time, u64)>);

impl Arrears {
    /// A round of polling has left the symbols from `head` to `end`.
    pub fn note(&mut self, now: Time, head: u64, end: u64) {
        while self.0.pop_front_if(|it| it.1 < head).is_some() {}
        if self.0.len() < MAX_DATES && self.0.back().is_none_or(|it| now - it.0 >= RESOLUTION) {
            self.0.push_back((now, end));
        }
    }

    /// The stream has nothing left that could be delivered.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn wait(&self, now: Time) -> TimeDelta {
        self.0.front().map_or(TimeDelta::ZERO, |it| now - it.0)
    }
}

//! The releases that a worker has yet to save. Each costs far more than its Release frame, so they wait until that has left.
//!
//! A thousand saves in one turn would silence the console for longer than its cranes' `takeover_after`.

use std::collections::VecDeque;

use hawser_proto::Time;
use hawser_worker::ConnectionHandle;

/// They get one part in this many of what the turn before them took, so that a busy worker finishes them too.
const PARTS_OF_A_TURN: u64 = 2;

#[derive(Default)]
pub(super) struct Saves(VecDeque<ConnectionHandle>);

impl Saves {
    pub fn push(&mut self, handle: ConnectionHandle) {
        self.0.push_back(handle);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Call it after a turn that `began` then. It saves at least one.
    pub fn run_slice(
        &mut self,
        began: Time,
        now: impl Fn() -> Time,
        mut save: impl FnMut(ConnectionHandle),
    ) {
        let mut until = None;
        while let Some(handle) = self.0.pop_front() {
            let until = *until.get_or_insert_with(|| now() + (now() - began) / PARTS_OF_A_TURN);
            save(handle);
            if now() >= until {
                break;
            }
        }
    }
}

#[cfg(test)]
mod tests;

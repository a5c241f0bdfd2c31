//! The latency that `hawsersrc` reports, and the one that its pipeline has taken.
//!
//! Each epoch may have another deadline. The pipeline follows only when its application asks it to.

use std::time::Duration;

use gst::ClockTime;
use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub struct Latency {
    state: Mutex<State>,
    taken: Condvar,
}

#[derive(Default)]
struct State {
    /// That of the newest message, or else this end's own.
    deadline: ClockTime,
    /// The last answer to a query.
    reported: ClockTime,
    /// The pipeline's latency, and the deadline that it was worked out for.
    pipeline: ClockTime,
    allowed_for: ClockTime,
}

impl Latency {
    /// Returns whether that is a change.
    pub fn set_deadline(&self, deadline: Duration) -> bool {
        let deadline = ClockTime::from_nseconds(deadline.as_nanos() as u64);
        std::mem::replace(&mut self.state.lock().deadline, deadline) != deadline
    }

    /// The answer to a query.
    pub fn report(&self) -> ClockTime {
        let mut state = self.state.lock();
        state.reported = state.deadline;
        state.reported
    }

    pub fn set_pipeline(&self, latency: ClockTime) {
        let mut state = self.state.lock();
        (state.pipeline, state.allowed_for) = (latency, state.reported);
        self.taken.notify_all();
    }

    /// How long after its timestamp a sink that synchronises shows a buffer.
    pub fn pipeline(&self) -> ClockTime {
        self.state.lock().pipeline
    }

    /// Whether such a sink may wait for a longer deadline than the present one.
    pub fn is_too_long(&self) -> bool {
        self.state.lock().is_too_long()
    }

    pub fn wait_while_too_long(&self, limit: Duration) {
        self.taken.wait_while_for(&mut self.state.lock(), |it| it.is_too_long(), limit);
    }
}

impl State {
    fn is_too_long(&self) -> bool {
        self.allowed_for.min(self.pipeline).max(self.reported) > self.deadline
    }
}

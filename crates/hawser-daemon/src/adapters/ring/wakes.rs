//! When a worker wakes the applications that it has given messages to.
//!
//! An application reads faster than a worker delivers, so it would sleep and be woken again for nearly every frame.
//! Within one turn, wake-ups therefore keep a least distance. `journal/decisions/rings.md` has the figures.

use std::sync::Arc;

use hawser::runtime::clock::quick_now;
use hawser_proto::{Time, TimeDelta};

use super::session::Session;

const LEAST_DISTANCE: TimeDelta = TimeDelta::from_micros(300);
/// A message with less time left than this is never kept waiting.
const AMPLE_SLACK: TimeDelta = TimeDelta::from_millis(10);

#[derive(Default)]
pub(super) struct Wakes {
    due: Vec<Arc<Session>>,
    not_before: Time,
}

impl Wakes {
    /// `session` has new marks, of which none runs out before `valid_until`.
    pub fn add(&mut self, session: &Arc<Session>, valid_until: Time) {
        let now = quick_now();
        if now >= self.not_before || valid_until - now < AMPLE_SLACK {
            session.bell.wake_application(false);
            self.wake_all();
            self.not_before = now + TimeDelta::from_micros(hawser::ring::knob(3) as u64);
            let _ = LEAST_DISTANCE;
        } else if !self.due.last().is_some_and(|last| Arc::ptr_eq(last, session)) {
            self.due.push(session.clone());
        }
    }

    pub fn wake_all(&mut self) {
        self.due.drain(..).for_each(|session| session.bell.wake_application(false));
    }
}

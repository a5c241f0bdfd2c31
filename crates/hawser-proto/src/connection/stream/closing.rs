//! How long a receive stream that its application has closed goes on.
//!
//! Only the sender knows the last number, and without it the messages that are on their way could not be
//! reported. So the receiver sends Close frames, and waits for a closing mark. That takes a round trip, but a
//! sender that is dead, deaf or hostile must not hold the stream, nor go on being obeyed meanwhile.

use hawser_wire::{LINK_DOWN_AFTER, Time, TimeDelta};

use crate::connection::session::Session;

/// A sender that has been silent for the stream's deadline and this much more is not waited for...
const SILENCE_BEYOND_DEADLINE: TimeDelta = TimeDelta::from_millis(400);
/// ...nor one that has been silent for this long.
const LONGEST_SILENCE: TimeDelta = TimeDelta::from_secs(1);
/// The peer can make its round trip seem as long as it likes. So no more is believed than this, nor much more
/// than would let a message meet its deadline.
const LONGEST_RTT: TimeDelta = TimeDelta::from_secs(2);

#[derive(Clone, Copy)]
pub struct Closing {
    began: Time,
    /// The longest silence of the sender.
    patience: TimeDelta,
    answer_time: TimeDelta,
    pub until: Time,
}

impl Closing {
    pub fn begin(now: Time, deadline: TimeDelta, session: Option<&Session>) -> Self {
        let answer_time = answer_time(deadline, session);
        let patience = (deadline + SILENCE_BEYOND_DEADLINE).min(LONGEST_SILENCE);
        Self { began: now, patience, answer_time, until: now + patience.max(answer_time * 2) }
    }

    /// The closing mark has come. Slower paths may still bring the messages before it.
    pub fn handle_last_mark(&mut self, now: Time) {
        self.until = self.until.min(now + self.answer_time);
    }

    /// Whether a message that is in time now can have been sent before the stream was closed.
    pub fn may_deliver(&self, now: Time, deadline: TimeDelta) -> bool {
        now <= self.began + deadline
    }

    pub fn is_over(&self, now: Time, session: &Session) -> bool {
        now >= self.until || session.liveness.unheard_for(now) >= self.patience
    }
}

/// The time for a round trip over the slowest path, and for a few frames to be lost.
pub fn answer_time(deadline: TimeDelta, session: Option<&Session>) -> TimeDelta {
    let paths = session.into_iter().flat_map(|session| &session.paths);
    let rtt = paths.filter_map(|path| path.estimator.min_rtt()).max().unwrap_or_default();
    let longest_rtt = (deadline * 2 + SILENCE_BEYOND_DEADLINE).min(LONGEST_RTT);
    rtt.min(longest_rtt) + LINK_DOWN_AFTER
}

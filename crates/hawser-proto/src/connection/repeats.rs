//! Repeats the hops' requests between ticks while a handshake makes no progress.
//!
//! Radios lose packets in bursts of 20. A new process sends one packet in each tick, so such a burst would
//! last 400 ms, and a restart may take only 500 ms. More packets end the burst sooner.

use hawser_wire::{Time, TimeDelta};

/// Each step of a handshake takes a round trip, so after this long one of its packets was probably lost.
const STUCK_AFTER: TimeDelta = TimeDelta::from_millis(100);
const REPEAT_INTERVAL: TimeDelta = TimeDelta::from_millis(5);
/// In an outage they go on for seconds, and a dead peer must not be sent much more than a live one. With the usual calls,
/// this ends a burst of 20 in about 250 ms.
const CUT_OFF_INTERVAL: TimeDelta = TimeDelta::from_millis(15);
/// There are no repeats once an end has been without a session for this long. Its peer may be gone.
pub const REPEAT_WITHIN: TimeDelta = TimeDelta::from_millis(500);

/// How far an end has got with a session whose streams are not all open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// There is no session, and so many of its first hops answer.
    Hops(usize),
    Agreed,
    Confirmed,
    /// It has a session, and has not heard its peer since all its first hops were silent.
    CutOff,
}

#[derive(Debug, Default)]
pub struct RequestRepeats {
    /// The progress, and when the next repeat is due unless that changes.
    next: Option<(Progress, Time)>,
    /// When an end with messages last had no first hop that answered.
    pub cut_off_at: Option<Time>,
}

impl RequestRepeats {
    /// Whether a repeat is due. `progress` is `None` while none is wanted.
    pub fn poll(&mut self, now: Time, progress: Option<Progress>) -> bool {
        let Some((_, at)) = self.next.as_mut().filter(|(last, _)| Some(*last) == progress) else {
            self.next = progress.map(|progress| (progress, now + STUCK_AFTER));
            return false;
        };
        let is_due = *at <= now;
        if is_due {
            *at = now
                + if progress == Some(Progress::CutOff) {
                    CUT_OFF_INTERVAL
                } else {
                    REPEAT_INTERVAL
                };
        }
        is_due
    }

    pub fn next(&self) -> Option<Time> {
        self.next.map(|(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_repeated_only_while_the_handshake_is_stuck() {
        let mut repeats = RequestRepeats::default();
        let mut is_due = |millis| {
            let progress = match millis {
                0..90 => Some(Progress::Hops(1)),
                90..203 => Some(Progress::Agreed),
                203..290 => Some(Progress::Confirmed),
                _ => None,
            };
            repeats.poll(Time::default() + TimeDelta::from_millis(millis), progress)
        };
        assert_eq!(Vec::from_iter((0..500).filter(|&millis| is_due(millis))), [190, 195, 200]);
        assert_eq!(repeats.next(), None);
    }
}

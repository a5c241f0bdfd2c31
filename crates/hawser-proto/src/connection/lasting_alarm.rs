//! An alarm about a state that is normal for a moment, and needs an operator if it lasts.

use hawser_wire::{Time, TimeDelta};

use crate::Alarm;
use crate::event_queue::EventQueue;

/// The alarm is raised again at this interval, for whoever was not looking.
const REPEAT_EVERY: TimeDelta = TimeDelta::from_secs(60);

#[derive(Default)]
pub struct LastingAlarm {
    since: Option<Time>,
    raised: Option<(Alarm, Time)>,
}

impl LastingAlarm {
    /// Takes in the present state. Raises its alarm once it has lasted for `patience`, and again when the alarm
    /// changes. Returns whether it has raised it now.
    pub fn update(
        &mut self,
        now: Time,
        (alarm, patience): (Option<Alarm>, TimeDelta),
        events: &mut EventQueue,
    ) -> bool {
        let Some(alarm) = alarm else {
            *self = Self::default();
            return false;
        };
        let is_known = self.raised.is_some_and(|(it, at)| it == alarm && now - at < REPEAT_EVERY);
        let is_due = now - *self.since.get_or_insert(now) >= patience && !is_known;
        if is_due {
            self.raised = Some((alarm, now));
            events.alarm(alarm);
        }
        is_due
    }
}

//! How far a crane's driver has got with saving its [`ControlRecord`].

use hawser_wire::{Console, Time, TimeDelta};

use super::lasting_alarm::LastingAlarm;
use crate::Alarm;
use crate::event_queue::EventQueue;
use crate::handover::ControlRecord;

/// Less than an offer lasts, so that each take which the disk has made fail comes with an alarm.
const ALARM_AFTER: TimeDelta = TimeDelta::from_millis(750);
/// A command may be waiting for the disk, so the connection has its driver look this often, for this long.
const LOOK_EVERY: TimeDelta = TimeDelta::from_millis(1);
const LOOK_FOR: TimeDelta = TimeDelta::from_secs(1);

#[derive(Default)]
pub struct Saving {
    /// Commands wait for the disk. At a responder that lists no consoles, the first release makes that so.
    is_needed: bool,
    /// The last record that the driver was given.
    given: Option<ControlRecord>,
    /// The controller that the disk names.
    saved_controller: Option<Console>,
    /// When the driver was given that record, unless the record is on the disk.
    unsaved_since: Option<Time>,
    look_at: Option<Time>,
    alarm: LastingAlarm,
}

impl Saving {
    pub fn new(is_needed: bool) -> Self {
        Self { is_needed, ..Self::default() }
    }

    pub fn is_needed(&self) -> bool {
        self.is_needed
    }

    /// Returns the record if the driver has not had it yet.
    pub fn poll(
        &mut self,
        now: Time,
        record: ControlRecord,
        events: &mut EventQueue,
    ) -> Option<ControlRecord> {
        self.is_needed |= record.control.is_some_and(|it| it.controller.is_none());
        let is_new = self.given.replace(record) != Some(record);
        if is_new {
            self.unsaved_since = Some(now);
        }
        self.look_at =
            self.unsaved_since.filter(|&at| now - at < LOOK_FOR).map(|_| now + LOOK_EVERY);
        let alarm = self.unsaved_since.map(|_| Alarm::StateNotSaved);
        self.alarm.update(now, (alarm, ALARM_AFTER), events);
        is_new.then_some(record)
    }

    /// The last record that the driver was given is on the disk.
    pub fn note_saved(&mut self) {
        (self.unsaved_since, self.look_at, self.alarm) = Default::default();
        self.saved_controller = self.given.and_then(|it| it.control?.controller);
    }

    /// Whether a loss of power could cost this controller the crane.
    pub fn lacks(&self, controller: Option<Console>) -> bool {
        self.is_needed && self.saved_controller != controller
    }

    pub fn is_saved(&self, record: ControlRecord) -> bool {
        self.unsaved_since.is_none() && self.given == Some(record)
    }

    /// Whether this record has yet to reach the disk. With no list, a driver that takes no records has none.
    pub fn is_behind(&self, record: ControlRecord) -> bool {
        (self.is_needed || self.given.is_some()) && !self.is_saved(record)
    }

    pub fn look_at(&self) -> Option<Time> {
        self.look_at.filter(|_| self.is_needed)
    }
}

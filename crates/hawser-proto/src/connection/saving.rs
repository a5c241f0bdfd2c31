//! How far a driver has got with saving its [`ControlRecord`].

use hawser_wire::{Time, TimeDelta};

use super::Connection;
use super::lasting_alarm::LastingAlarm;
use crate::Alarm;
use crate::event_queue::EventQueue;
use crate::handover::ControlRecord;

/// Less than a command lasts, so that each one which the disk has made fail comes with an alarm.
const ALARM_AFTER: TimeDelta = TimeDelta::from_millis(750);
/// A command may be waiting for the disk, so the connection has its driver look this often, for this long.
const LOOK_EVERY: TimeDelta = TimeDelta::from_millis(1);
const LOOK_FOR: TimeDelta = TimeDelta::from_secs(1);

impl Connection {
    /// At a console: says whether its driver has saved all that it keeps of the [record](Self::console_record). Call it
    /// before the events are taken, since it may raise an alarm.
    pub fn note_console_record(&mut self, now: Time, is_saved: bool) {
        let alarm = (!is_saved).then_some(Alarm::StateNotSaved);
        self.unsaved.update(now, (alarm, ALARM_AFTER), &mut self.events);
    }
}

/// At a crane.
#[derive(Default)]
pub struct Saving {
    /// A crane that lists its consoles needs a take after a boot whatever its disk has, so no command waits for that.
    is_listed: bool,
    /// The last record that the driver was given.
    given: Option<ControlRecord>,
    /// The disk may have a record that forbids.
    may_forbid: bool,
    /// When the driver was given that record, unless the record is on the disk.
    unsaved_since: Option<Time>,
    look_at: Option<Time>,
    alarm: LastingAlarm,
}

impl Saving {
    pub fn new(is_listed: bool) -> Self {
        Self { is_listed, ..Self::default() }
    }

    /// The driver has other places for the record now, so it is given it again.
    pub fn relist(&mut self, is_listed: bool) {
        (self.is_listed, self.given) = (is_listed, None);
    }

    /// Returns the record if the driver has not had it yet.
    pub fn poll(
        &mut self,
        now: Time,
        record: ControlRecord,
        events: &mut EventQueue,
    ) -> Option<ControlRecord> {
        self.may_forbid |= record.standing.forbids();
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
        self.may_forbid = self.given.is_some_and(|it| it.standing.forbids());
    }

    /// Whether a restart could undo the take that has followed a release.
    pub fn holds_up_take(&self) -> bool {
        !self.is_listed && self.may_forbid
    }

    /// Whether a restart could undo the release in this record. A driver that takes no records has no disk.
    pub fn holds_up_release(&self, record: ControlRecord) -> bool {
        let is_unsaved = |given| given != record || self.unsaved_since.is_some();
        !self.is_listed && record.standing.forbids() && self.given.is_some_and(is_unsaved)
    }

    pub fn look_at(&self) -> Option<Time> {
        self.look_at.filter(|_| self.holds_up_take())
    }
}

//! The disk of a crane that lists its consoles. It may be slow or fail, and a test may replace what is on it.

use hawser_proto::{Connection, ControlRecord, Time};

use crate::time::Nanos;

/// Where a crane saves who is in control, or a console its term.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    /// What would outlast a loss of power.
    pub synced: Option<ControlRecord>,
    /// How long a write takes.
    pub delay: Nanos,
    /// Every write fails, and is repeated.
    pub fails: bool,
    /// It is a console's, which saves its term there at once. Other consoles have no state directory.
    pub saves_terms: bool,
    /// The copy in memory, from this boot.
    copy: Option<ControlRecord>,
    /// The write that is under way, and when it began. It is there until it has succeeded.
    writing: Option<(ControlRecord, Nanos)>,
    /// The newest record, if it waits for that write.
    next: Option<ControlRecord>,
}

impl Disk {
    /// That of a crane which knows that it has never had a controller.
    pub(super) fn installed() -> Self {
        let record = Some(ControlRecord::default());
        Self { synced: record, copy: record, ..Self::default() }
    }

    /// Whether it has the last record, and that leaves no doubt about any term.
    pub fn is_settled(&self) -> bool {
        self.writing.is_none()
            && self.synced.is_some_and(|it| it.reserved.is_none() && it.unordered.is_empty())
    }

    /// The host loses power, and with it all that is not synced.
    pub fn lose_power(&mut self) {
        (self.copy, self.writing, self.next) = (None, None, None);
    }

    /// Gives a new process what the last one has left. The kernel finishes a write that was under way.
    pub(super) fn restore(&mut self, connection: &mut Connection) {
        let written = self.writing.take().filter(|_| !self.fails);
        (self.synced, self.next) = (written.map(|(record, _)| record).or(self.synced), None);
        if connection.config().handover.is_some() {
            connection.restore_control_record(ControlRecord::recover(self.synced, self.copy));
        }
    }

    /// Saves each change, and tells the connection when that is done.
    pub(super) fn poll(&mut self, (true_time, now): (Nanos, Time), connection: &mut Connection) {
        if self.saves_terms && !self.fails {
            self.synced = connection.console_record();
        }
        while connection.config().handover.is_some() {
            let is_done =
                |(_, began): &mut (_, Nanos)| !self.fails && true_time >= *began + self.delay;
            if let Some((record, _)) = self.writing.take_if(is_done) {
                self.synced = Some(record);
                if self.next.is_none() {
                    connection.note_control_record_saved(now);
                }
            }
            if let Some(record) = connection.poll_control_record(now) {
                self.copy = Some(record).filter(|it| it.is_current).or(self.copy);
                self.next = Some(record);
            }
            let Some(record) = self.next.take_if(|_| self.writing.is_none() || self.fails) else {
                return;
            };
            self.writing = Some((record, true_time));
        }
    }
}

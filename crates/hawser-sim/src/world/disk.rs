//! The disk of a crane. It may be slow or fail, and a test may replace what is on it.

use hawser_proto::{Connection, ControlRecord, Time};

use crate::time::Nanos;

/// Where a crane saves a release and the generations.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    /// What would outlast a loss of power.
    pub synced: Option<ControlRecord>,
    /// How long a write takes.
    pub delay: Nanos,
    /// Every write fails, and is repeated.
    pub fails: bool,
    /// Its crane uses it even if it lists no consoles.
    pub needs_no_list: bool,
    /// The copy in memory, from this boot.
    copy: Option<ControlRecord>,
    /// The write that is under way, and when it began. It is there until it has succeeded.
    writing: Option<(ControlRecord, Nanos)>,
    /// The newest record, if it waits for that write.
    next: Option<ControlRecord>,
}

impl Disk {
    /// The host loses power, and with it all that is not synced.
    pub fn lose_power(&mut self) {
        (self.copy, self.writing, self.next) = (None, None, None);
    }

    /// Gives a new process what the last one has left. The kernel finishes a write that was under way.
    pub(super) fn restore(&mut self, connection: &mut Connection) {
        let written = self.writing.take().filter(|_| !self.fails);
        (self.synced, self.next) = (written.map(|(record, _)| record).or(self.synced), None);
        let is_listed = connection.config().handover.is_some();
        if is_listed || self.needs_no_list {
            let copy = self.copy.filter(|_| is_listed);
            connection.restore_control_record(ControlRecord::recover(is_listed, self.synced, copy));
        }
    }

    /// Saves each change, and tells the connection when that is done.
    pub(super) fn poll(&mut self, (true_time, now): (Nanos, Time), connection: &mut Connection) {
        while connection.config().handover.is_some() || self.needs_no_list {
            let is_done =
                |(_, began): &mut (_, Nanos)| !self.fails && true_time >= *began + self.delay;
            if let Some((record, _)) = self.writing.take_if(is_done) {
                self.synced = Some(record);
                if self.next.is_none() {
                    connection.note_control_record_saved();
                }
            }
            if let Some(record) = connection.poll_control_record(now) {
                (self.copy, self.next) = (Some(record), Some(record.for_disk()));
            }
            let Some(record) = self.next.take_if(|_| self.writing.is_none() || self.fails) else {
                return;
            };
            self.writing = Some((record, true_time));
        }
    }
}

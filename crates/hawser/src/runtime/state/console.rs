//! What an initiator remembers of its responder.
//!
//! The responder's generation is saved if it is above 0, and nothing waits for that. The last term outlasts only a
//! reload: a centre has thousands of cranes, and would write a file for each at every hand-over.

use std::sync::Arc;

use hawser_proto::{Connection, Console, ControlRecord};

use super::Remembered;
use super::file::StateFile;
use super::line::List;
use crate::config::PeerSettings;

pub struct ConsoleState {
    list: List,
    file: Option<Arc<StateFile>>,
    /// What the file has, or is about to.
    generations: [u32; Console::COUNT as usize],
}

impl ConsoleState {
    /// This waits for the disk, so a worker must not call it.
    pub fn open(peer: &PeerSettings) -> Self {
        let (list, name) = (List::of(peer), format!("generation-{}", peer.config.id));
        let file = peer.state_directory.as_ref().map(|it| StateFile::open(it.join(name)));
        let saved = file.as_ref().and_then(|it| list.record(&it.line()?));
        Self { list, file, generations: saved.unwrap_or_default().generations }
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, remembered: Option<Remembered>) {
        let saved = ControlRecord { generations: self.generations, ..ControlRecord::default() };
        let record = remembered.and_then(|it| self.list.record(&it.line)).unwrap_or(saved);
        // With no list there is no other console, and a new connection asks for control.
        let control = record.control.filter(|_| connection.config().handover.is_some());
        connection.restore_control_record(ControlRecord { control, ..record });
    }

    pub fn remember(&self, connection: &Connection) -> Option<Remembered> {
        Some(Remembered { line: self.list.line(connection.console_record()?), is_current: true })
    }

    /// Saves the generation when it has risen.
    pub fn poll(&mut self, connection: &Connection) {
        let generations = connection.console_record().unwrap_or_default().generations;
        if let Some(file) = self.file.as_ref().filter(|_| generations != self.generations) {
            self.generations = generations;
            file.save(self.list.line(ControlRecord { generations, ..ControlRecord::default() }));
        }
    }
}

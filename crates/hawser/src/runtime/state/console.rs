//! What an initiator remembers of its responder.
//!
//! The responder's generation is saved if it is above 0, and nothing waits for that. The term outlasts only a reload.

use std::fs;
use std::sync::Arc;

use hawser_proto::{Connection, Console, ControlRecord};

use super::error;
use super::file::StateFile;
use super::line::{Line, List};
use crate::config::{ConfigError, PeerSettings};

pub struct ConsoleState {
    list: List,
    file: Option<Arc<StateFile>>,
    /// What the file has, or is about to.
    generations: [u32; Console::COUNT as usize],
}

impl ConsoleState {
    /// This waits for the disk, so a worker must not call it.
    pub fn open(peer: &PeerSettings) -> Result<Self, ConfigError> {
        let (list, name) = (List::of(peer), format!("generation-{}", peer.config.id));
        let file = peer.state_directory.as_ref().map(|it| StateFile::open(it.join(name)));
        file.iter()
            .try_for_each(|it| it.check_version())
            .map_err(|it| error(peer, "state_directory", it))?;
        let saved = file.as_ref().and_then(|it| Some(list.record(&it.line()?.ok()?)));
        // After a downgrade, this file of version 1 would grant control that is out of date.
        if let Some(directory) = peer.config.handover.and(peer.state_directory.as_ref()) {
            fs::remove_file(directory.join("terms")).ok();
        }
        Ok(Self { list, file, generations: saved.unwrap_or_default().generations })
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, remembered: Option<Line>) {
        let remembered = remembered.map(|it| self.list.record(&it));
        let generations = remembered.map_or(self.generations, |it| it.generations);
        // With no list there is no other console, and a new connection asks for control.
        let record = connection.config().handover.and(remembered).unwrap_or_default();
        connection.restore_control_record(ControlRecord { generations, ..record });
    }

    pub fn remember(&self, connection: &Connection) -> Option<Line> {
        Some(self.list.line(connection.console_record()?))
    }

    /// Saves the generation when it has changed.
    pub fn poll(&mut self, connection: &Connection) {
        let generations = connection.console_record().unwrap_or_default().generations;
        if let Some(file) = self.file.as_ref().filter(|_| generations != self.generations) {
            self.generations = generations;
            file.save(self.list.line(ControlRecord { generations, ..ControlRecord::default() }));
        }
    }
}

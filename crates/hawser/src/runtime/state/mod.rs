//! A responder's memory of who is in control. An initiator's is a [`ConsoleState`].
//!
//! | part | outlasts | is written by |
//! | --- | --- | --- |
//! | [`Remembered`] | a reload | the worker, when the connection is removed |
//! | [`BootCopy`] | the process | the worker, before any console hears of a change |
//! | [`StateFile`] | a boot | a thread of its own |

mod claim;
mod console;
mod copy;
mod file;
mod last_id;
mod line;
mod terms;

use std::sync::Arc;

use hawser_proto::{Connection, ControlRecord, Role};

use self::claim::{Claim, Taken};
pub(super) use self::console::ConsoleState;
use self::copy::BootCopy;
use self::file::StateFile;
use self::line::{Line, List};
pub(super) use self::terms::Receipt;
use super::clock::now;
use crate::config::{ConfigError, PeerSettings};

pub(super) struct CraneState {
    list: List,
    file: Option<Arc<StateFile>>,
    _claim: Option<Claim>,
    copy: Option<BootCopy>,
    /// What the file and the copy said when they were opened.
    found: Option<ControlRecord>,
    /// What a worker remembers under this id is then out of date.
    had_another_id: bool,
    /// The connection waits to hear that its last record is saved.
    is_saving: bool,
}

/// What a connection knew when it was removed.
pub struct Remembered {
    line: Line,
    is_current: bool,
}

/// Opens a responder's file, which it must have if it lists its consoles. This waits for the disk.
pub(super) fn open_file(peer: &PeerSettings) -> Result<Option<Arc<StateFile>>, ConfigError> {
    let error = |message| error(peer, message);
    let directory = peer.state_directory.as_ref().filter(|_| peer.config.role == Role::Responder);
    let Some(directory) = directory else {
        let message =
            "missing; a crane with several consoles must save who is in control, so give one";
        return if peer.config.peers.len() > 1 { Err(error(message.into())) } else { Ok(None) };
    };
    let path = directory.join(format!("controller-{}", peer.config.id));
    let path = std::path::absolute(&path).unwrap_or(path);
    if peer.config.handover.is_none() {
        return Ok(Some(StateFile::open(path)));
    }
    let file = StateFile::open_exclusive(path).ok_or_else(|| {
        let problem = format!("another process runs this crane from {}", directory.display());
        error(problem + "; stop that one, or give this one another directory")
    })?;
    file.make().map_err(|cause| {
        let problem = format!("cannot write in {}: {cause}", directory.display());
        error(problem + "; give one that this user may write in")
    })?;
    Ok(Some(file))
}

/// Holds a responder's id in its state directory. This may wait for a process that is just ending.
pub(super) fn claim_id(peer: &PeerSettings) -> Result<Option<Claim>, ConfigError> {
    let directory = peer.state_directory.as_ref().filter(|_| peer.config.role == Role::Responder);
    let Some(directory) = directory else { return Ok(None) };
    Claim::make(directory, &peer.config).map_err(|Taken(record)| {
        let (directory, record) = (directory.display(), record.display());
        let message = format!(
            "another process was found to run another crane with the same id from {directory}; give this one \
             another directory or another id, or remove {record} if that one is gone for good"
        );
        error(peer, message)
    })
}

fn error(peer: &PeerSettings, message: String) -> ConfigError {
    ConfigError::new(format!("peer[{}].state_directory", peer.name), message)
}

impl CraneState {
    /// This waits for the disk, so a worker must not call it.
    pub fn open(peer: &PeerSettings) -> Result<Self, ConfigError> {
        let (list, file) = (List::of(peer), open_file(peer)?);
        let claim = claim_id(peer)?;
        let follow = |file| last_id::follow(peer, &list, file, claim.as_ref());
        let had_another_id = file.as_ref().is_some_and(follow);
        let copy = match file.as_ref().filter(|_| peer.config.handover.is_some()) {
            Some(file) => BootCopy::open(&peer.config, file.path()),
            None => {
                BootCopy::remove(&peer.config);
                None
            }
        };
        let on_disk = file.as_ref().and_then(|it| list.record(&it.line()?));
        let in_memory = copy.as_ref().and_then(|it| list.record(&it.read()?));
        let found = on_disk.map(|_| ControlRecord::recover(on_disk, in_memory));
        Ok(Self { list, file, _claim: claim, copy, found, had_another_id, is_saving: false })
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, remembered: Option<Remembered>) {
        let remembered = remembered.filter(|_| !self.had_another_id);
        let remembered = remembered.and_then(|Remembered { line, is_current }| {
            Some(ControlRecord { is_current, ..self.list.record(&line)? })
        });
        remembered.or(self.found).into_iter().for_each(|it| connection.restore_control_record(it));
    }

    pub fn remember(&self, connection: &Connection) -> Option<Remembered> {
        let record = connection.control_record()?;
        Some(Remembered { line: self.list.line(record), is_current: record.is_current })
    }

    /// Saves each change, and tells the connection when that is done.
    pub fn poll(&mut self, connection: &mut Connection) {
        loop {
            if self.is_saving && self.file.as_ref().is_none_or(StateFile::is_saved) {
                self.is_saving = false;
                connection.note_control_record_saved(now());
            }
            let Some(record) = connection.poll_control_record(now()) else { return };
            let line = self.list.line(record);
            self.copy.iter().filter(|_| record.is_current).for_each(|copy| copy.write(&line));
            // With no list, the file is made only when a restart would otherwise undo something.
            let is_released = record.control.is_some_and(|it| it.controller.is_none());
            let matters = is_released || record.generations.iter().any(|&it| it > 0);
            if let Some(file) = self.file.as_ref().filter(|it| matters || it.line().is_some()) {
                file.save(line);
            }
            self.is_saving = true;
        }
    }
}

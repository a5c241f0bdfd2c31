//! A responder's memory of who is in control.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hawser_proto::{Connection, ControlRecord, PeerKey, Standing, Term};

use super::claim::{Claim, Taken};
use super::copy::{BootCopy, InUse};
use super::error;
use super::file::{self, StateFile};
use super::line::{Line, List, hash};
use super::trace::Trace;
use crate::config::{ConfigError, PeerSettings};
use crate::runtime::clock::now;

/// The places where one responder keeps its record. It holds their locks.
pub struct Store {
    copy: Option<BootCopy>,
    /// The file of its id, and the file of its name. They get the same line, so a release holds if either stays.
    files: Option<[Arc<StateFile>; 2]>,
    _claim: Option<Claim>,
}

pub struct CraneState {
    list: List,
    store: Store,
    trace: Option<Trace>,
    /// What the store had when it was opened.
    on_disk: ControlRecord,
    in_copy: Option<Line>,
    /// The connection waits to hear that its last record is saved.
    is_saving: bool,
}

impl Store {
    /// This waits for the disk, and for a process that is just ending.
    pub fn open(peer: &PeerSettings) -> Result<Self, ConfigError> {
        let open = |directory| {
            open_files(peer, directory).map_err(|it| error(peer, "state_directory", it))
        };
        let (files, claim) = peer.state_directory.as_deref().map(open).transpose()?.unzip();
        let copy = BootCopy::open(peer).map_err(|InUse| {
            error(peer, "id", "another process on this host runs this crane, with the same key and id; stop that one")
        })?;
        let controller = copy.as_ref().and_then(|it| it.controller().zip(it.read()?.controller()));
        controller.map_or(Ok(()), |(console, key)| peer.check_number(PeerKey { console, key }))?;
        Ok(Self { copy, files, _claim: claim.flatten() })
    }
}

fn file_of_id(peer: &PeerSettings) -> String {
    format!("controller-{}", peer.config.id)
}

fn open_files(
    peer: &PeerSettings,
    directory: &Path,
) -> Result<([Arc<StateFile>; 2], Option<Claim>), String> {
    let shown = directory.display();
    let directory = std::path::absolute(directory).unwrap_or(directory.into());
    let of_id = directory.join(file_of_id(peer));
    let of_id = match peer.config.handover {
        None => StateFile::open(of_id),
        Some(_) => StateFile::open_exclusive(of_id).ok_or_else(|| {
            format!("another process runs this crane from {shown}; stop that one, or give this one another directory")
        })?,
    };
    let claim = Claim::make(&directory, &peer.config).map_err(|Taken(record)| {
        format!(
            "another process was found to run another crane with the same id from {shown}; give this one \
             another directory or another id, or remove {} if that one is gone for good",
            record.display()
        )
    })?;
    // Several units may share a directory, a key and a name for their peers. Only their files tell them apart.
    let key = peer.config.key.public().to_string();
    let unit = peer.file.as_ref().map_or(key.clone(), |it| it.display().to_string());
    let named = |kind, unit| {
        directory.join(format!("{kind}-{:016x}", hash(format!("{unit} {}", peer.name))))
    };
    let of_name = named("name", unit);
    replace_link(&named("peer", key), &of_id, &of_name);
    let files = [of_id, StateFile::open(of_name)];
    files.iter().try_for_each(|it| it.check_version())?;
    Ok((files, claim))
}

/// In version 1 a link points to the file of the last id. That may have a release which a new id must keep.
fn replace_link(link: &Path, of_id: &StateFile, of_name: &Path) {
    let last = file::read(link).filter(|_| of_id.line().is_none() && !of_name.exists());
    let release = last.map(|it| it.unwrap_or_else(|_| Line::stopped())).filter(Line::forbids);
    if release.is_none_or(|it| file::write(of_name, &it).is_ok()) && link.is_symlink() {
        fs::remove_file(link).ok();
    }
}

impl CraneState {
    /// This waits for the disk, so a worker must not call it.
    pub fn open(peer: &PeerSettings) -> Result<Self, ConfigError> {
        let (list, mut store) = (List::of(peer), Store::open(peer)?);
        // A file that cannot be read may have had a release.
        let read = |file: &Arc<StateFile>| {
            file.line()
                .map(|it| list.record(&it.unwrap_or_else(|_| Line::stopped())))
                .unwrap_or_default()
        };
        let on_disk = store
            .files
            .as_ref()
            .map(|[of_id, of_name]| read(of_id).joined_with(read(of_name)))
            .unwrap_or_default();
        // Another run of the same file may have had other directories. A release there holds until a later take.
        let trace = Trace::open(peer);
        let traced = trace.as_ref().and_then(Trace::read);
        let beside = |it: &PathBuf| it.with_extension("state").join(file_of_id(peer));
        let by_hand = peer.file.as_ref().and_then(|it| file::read(&beside(it))?.ok());
        let others = [by_hand, traced.clone()].into_iter().flatten();
        let on_disk =
            others.map(|it| list.record(&it)).fold(on_disk, ControlRecord::caught_up_with);
        // A release of a crane that waits does not raise the term.
        let is_void = |copy: &Line| {
            traced.as_ref().is_some_and(|it| {
                it.forbids() && !copy.forbids() && list.record(it).term == list.record(copy).term
            })
        };
        let in_copy = store.copy.as_ref().and_then(|it| it.read()).filter(|it| !is_void(it));
        // A crane with no list keeps no copy, so one from when it had a list would get out of date.
        store.copy.take_if(|_| peer.config.handover.is_none()).inspect(|it| it.remove());
        Ok(Self { list, store, trace, on_disk, in_copy, is_saving: false })
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, remembered: Option<Line>) {
        let memory = remembered.as_ref().or(self.in_copy.as_ref()).map(|it| self.list.record(it));
        let is_listed = connection.config().handover.is_some();
        connection.restore_control_record(ControlRecord::recover(
            is_listed,
            Some(self.on_disk),
            memory,
        ));
    }

    pub fn remember(&self, connection: &Connection) -> Option<Line> {
        Some(self.list.line(connection.control_record()?))
    }

    /// Saves each change, and tells the connection when that is done.
    pub fn poll(&mut self, connection: &mut Connection) {
        let files = || self.store.files.iter().flatten();
        loop {
            if self.is_saving && files().all(StateFile::is_saved) {
                self.is_saving = false;
                connection.note_control_record_saved();
            }
            let Some(record) = connection.poll_control_record(now()) else { return };
            if let Some(copy) = &self.store.copy {
                copy.write(&self.list.line(record), record.standing.controller());
            }
            // The files are made only when a restart would otherwise lose something.
            let has_term = connection.config().handover.is_some() && record.term != Term::default();
            let record = record.for_disk();
            let matters = has_term
                || record.standing != Standing::Untaken
                || record.generations.iter().any(|&it| it > 0);
            if matters || files().any(|it| it.line().is_some()) {
                let line = self.list.line(record);
                self.trace.iter().for_each(|trace| trace.write(&line));
                files().for_each(|file| file.save(line.clone()));
            }
            self.is_saving = true;
        }
    }
}

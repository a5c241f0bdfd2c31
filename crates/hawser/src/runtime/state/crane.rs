//! A responder's memory of who is in control.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use hawser_proto::{Connection, ControlRecord, Standing, TimeDelta};

use super::claim::{Claim, Claimant, Taken};
use super::copy::{BootCopy, InUse};
use super::file::{self, StateFile};
use super::line::{Line, List, hash};
use super::merge::{generations_of, merge};
use super::sole::SoleRun;
use super::trace::Trace;
use super::{Retry, error, numbers, unit_of, writers};
use crate::config::{ConfigError, PeerSettings};
use crate::runtime::clock::now;

/// The copy grants nothing without its trace, and systemd removes that when a user who has made it logs out.
const RENEW_EVERY: TimeDelta = TimeDelta::from_secs(10);

/// The places where one responder keeps its record. It holds their locks.
pub struct Store {
    copy: Option<BootCopy>,
    /// The file of its id, and the file of its name. They get the same line, so a release holds if either stays.
    files: Option<[Arc<StateFile>; 2]>,
    _claim: Option<Claim>,
    _sole_run: Option<SoleRun>,
}

pub struct CraneState {
    list: List,
    store: Store,
    of_key: Option<Trace>,
    of_file: Option<Trace>,
    /// The last command that the files and the traces have, or are about to.
    saved: ControlRecord,
    in_copy: Option<Line>,
    /// The link of version 1, until the files have what it leads to.
    link: Option<PathBuf>,
    /// The connection's last record.
    record: ControlRecord,
    retry: Retry,
    lacks_copy: bool,
    /// The connection waits to hear that its last record is saved.
    is_saving: bool,
}

impl Store {
    /// This waits for the disk, and for a process that is just ending.
    pub fn open(peer: &PeerSettings, by: &Claimant) -> Result<Self, ConfigError> {
        let open = |directory| {
            open_files(peer, directory, by).map_err(|it| error(peer, "state_directory", it))
        };
        let (files, claim) = peer.state_directory.as_deref().map(open).transpose()?.unzip();
        let in_use = |InUse| {
            error(
                peer,
                "id",
                "another process on this host runs this crane, with the same key and id; stop that one",
            )
        };
        let sole_run = peer.config.handover.map(|_| SoleRun::claim(&peer.config));
        let sole_run = sole_run.transpose().map_err(in_use)?.flatten();
        let copy = BootCopy::open(peer).map_err(in_use)?;
        let of_name = || files.as_ref()?[1].line()?.ok();
        let last = copy.as_ref().and_then(BootCopy::read).or_else(of_name);
        last.iter().try_for_each(|it| numbers::check(peer, it))?;
        Ok(Self { copy, files, _claim: claim.flatten(), _sole_run: sole_run })
    }
}

fn file_of_id(peer: &PeerSettings) -> String {
    format!("controller-{}", peer.config.id)
}

fn open_files(
    peer: &PeerSettings,
    directory: &Path,
    by: &Claimant,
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
    let claim = Claim::make(&directory, &peer.config, by).map_err(|Taken(record)| {
        format!(
            "another process or endpoint was found to run another crane with the same id from {shown}; give this one \
             another directory or another id, or remove {} if that one is gone for good",
            record.display()
        )
    })?;
    let files = [of_id, StateFile::open(directory.join(named(peer, "name", &unit_of(peer))))];
    files.iter().try_for_each(|it| it.check_version())?;
    Ok((files, claim))
}

fn named(peer: &PeerSettings, kind: &str, unit: &str) -> String {
    format!("{kind}-{:016x}", hash(format!("{unit} {}", peer.name)))
}

/// Each start of version 1 leaves a link to the file of its id.
fn link_of_version_1(peer: &PeerSettings) -> Option<PathBuf> {
    let directory = peer.state_directory.as_ref()?;
    Some(directory.join(named(peer, "peer", &peer.config.key.public().to_string())))
        .filter(|it| it.is_symlink())
}

/// The last command that a crane's disks and these traces know of.
fn last_command(
    peer: &PeerSettings,
    store: &Store,
    link: Option<&Path>,
    traced: ControlRecord,
) -> ControlRecord {
    let list = List::of(peer);
    let [of_id, of_name] = [0, 1].map(|it| store.files.as_ref()?[it].line());
    // A new id must keep the release of the last one.
    let of_name = of_name.or_else(|| file::read(link.filter(|_| of_id.is_none())?));
    // A run by hand has saved beside the file.
    let beside =
        |it: &PathBuf| file::read(&it.with_extension("state").join(file_of_id(peer)))?.ok();
    let by_hand = peer.file.as_ref().and_then(beside);
    let is_damaged = [&of_id, &of_name].iter().any(|it| matches!(it, Some(Err(_))));
    let [of_id, of_name] = [of_id, of_name].map(|it| it?.ok());

    let own = merge([of_name, by_hand].iter().flatten().map(|it| list.record(it)).chain([traced]));
    // Another crane may have had the id, so that file ends no release. But version 1 writes its takes nowhere else.
    let of_id = of_id.map(|line| match list.record(&line) {
        it if own.standing.forbids() && !it.standing.forbids() && !it.awaits_upgrade => {
            generations_of(it)
        }
        it => it,
    });
    let last = merge(of_id.into_iter().chain([own]));
    // A file that cannot be read may have had a release.
    merge(
        [last]
            .into_iter()
            .chain(is_damaged.then_some(ControlRecord { standing: Standing::Stopped, ..last })),
    )
}

impl CraneState {
    /// This waits for the disk, so a worker must not call it.
    pub fn open(peer: &PeerSettings, by: &Claimant) -> Result<Self, ConfigError> {
        let (list, mut store, link) =
            (List::of(peer), Store::open(peer, by)?, link_of_version_1(peer));
        let (of_key, of_file) = (Trace::of_key(peer), Trace::of_file(peer));
        let traces = [&of_key, &of_file].map(|it| Some(list.record(&it.as_ref()?.read()?)));
        let traced = merge(traces.into_iter().flatten());
        let saved = last_command(peer, &store, link.as_deref(), traced);

        // The copy counts only if no other run can have had a command since.
        let version_1_ran_at =
            link.as_ref().and_then(|it| it.symlink_metadata().ok()?.modified().ok());
        let in_copy = store.copy.as_ref().and_then(|copy| {
            let line = copy.read()?;
            let may_be_old = (copy.was_traced() && traces[0].is_none())
                || (version_1_ran_at > copy.written_at() && !line.is_early_grant())
                || list.line(traced).follows(&list.line(list.record(&line)));
            (!may_be_old).then(|| copy.for_this_protocol(line))
        });
        // A crane with no list keeps no copy, so one from when it had a list would get out of date.
        store.copy.take_if(|_| peer.config.handover.is_none()).inspect(|it| it.remove());
        let (record, retry, lacks_copy, is_saving) = Default::default();
        Ok(Self {
            list,
            store,
            of_key,
            of_file,
            saved,
            in_copy,
            link,
            record,
            retry,
            lacks_copy,
            is_saving,
        })
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, remembered: Option<Line>) {
        let memory = remembered.as_ref().or(self.in_copy.as_ref()).map(|it| self.list.record(it));
        let is_listed = connection.config().handover.is_some();
        connection.restore_control_record(ControlRecord::recover(
            is_listed,
            Some(self.saved),
            memory,
        ));
    }

    pub fn remember(&self, connection: &Connection) -> Option<Line> {
        Some(self.list.line(connection.control_record()?))
    }

    /// Saves each change, and tells the connection when that is done.
    pub fn poll(&mut self, connection: &mut Connection) {
        if self.retry.is_due() {
            self.write_memory();
        }
        loop {
            if self.is_saving && self.files().all(StateFile::is_saved) && !self.lacks_copy {
                self.is_saving = false;
                if self.store.copy.is_none() {
                    self.write_memory();
                }
                self.link.take().into_iter().for_each(writers::remove);
                connection.note_control_record_saved();
            }
            let Some(record) = connection.poll_control_record(now()) else { return };
            self.save(record, connection.config().handover.is_some());
        }
    }

    fn save(&mut self, record: ControlRecord, is_listed: bool) {
        // A crane with no list that starts by itself gets a term too. That must outrank no release which it has not seen.
        let is_command = is_listed || record.standing.forbids() || self.saved.standing.forbids();
        let term = if is_command { record.term } else { self.saved.term };
        (self.record, self.saved) = (record, ControlRecord { term, ..record.for_disk() });
        self.is_saving = true;
        self.write_memory();
        // The files are made only when a restart or a downgrade would otherwise lose something.
        if is_listed
            || self.saved != ControlRecord::default()
            || self.files().any(|it| it.line().is_some())
        {
            let line = self.list.line(self.saved);
            self.files().for_each(|file| file.save(line.clone()));
        }
    }

    /// Writes the traces and the copy.
    fn write_memory(&mut self) {
        // With no list, a take has no effect until the disk has it.
        let awaits_disk =
            self.store.copy.is_none() && self.is_saving && !self.saved.standing.forbids();
        let line = (self.saved != ControlRecord::default() && !awaits_disk)
            .then(|| self.list.line(self.saved));
        let traced = [&self.of_key, &self.of_file]
            .map(|it| Some(it.as_ref()?.write(line.as_ref()?).is_ok()));
        if let Some(copy) = &mut self.store.copy {
            let line = self.list.line(self.record);
            self.lacks_copy = copy.write(&line, traced[0] == Some(true)).is_err();
        }
        self.retry = Retry::unless(!self.lacks_copy && !traced.contains(&Some(false)));
        if self.store.copy.is_some() {
            self.retry = self.retry.or_after(RENEW_EVERY);
        }
    }

    fn files(&self) -> impl Iterator<Item = &Arc<StateFile>> {
        self.store.files.iter().flatten()
    }
}

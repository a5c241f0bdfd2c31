//! What an initiator remembers of its responder: the highest generation, a release, and its own number.
//!
//! The crane keeps its release too, so no single disk undoes one. The line's standing says what the console has:
//!
//! | standing | the release | after a start, the console |
//! | --- | --- | --- |
//! | `Stopped` | is not confirmed | gives it again, unless the crane has obeyed it and then a take, or has a controller in a later term |
//! | `Released` | was obeyed by the line's term | gives it again, unless the crane has obeyed a take in a later term |
//! | `Untaken` | has ended, or there was none | does as its settings say |

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hawser_proto::{
    Connection, ControlRecord, CraneControl, KeptRelease, ReleaseId, Standing, Term,
};
use parking_lot::Mutex;

use super::file::{self, StateFile};
use super::line::{Line, List, hash};
use super::merge::{generations_of, merge};
use super::trace::Trace;
use super::{Retry, error, numbers, unit_of, writers};
use crate::config::{ConfigError, PeerSettings};
use crate::runtime::clock::now;

pub struct ConsoleState {
    list: List,
    /// The file of its id, which other units may share, and its own.
    files: Option<[Arc<StateFile>; 2]>,
    traces: Vec<Trace>,
    /// What they have, or are about to.
    kept: ControlRecord,
    retry: Retry,
    /// A file or a trace may still lack that.
    is_saving: bool,
    /// That has not begun.
    has_put_off_save: bool,
}

impl ConsoleState {
    /// This waits for the disk, so a worker must not call it.
    pub fn open(peer: &PeerSettings) -> Result<Self, ConfigError> {
        let (list, id, directory) = (List::of(peer), peer.config.id, peer.state_directory.as_ref());
        let files = directory.map(|it| {
            let of_id = StateFile::open_shared(it.join(format!("generation-{id}")));
            [of_id, StateFile::open(it.join(own_file(peer)))]
        });
        (files.iter().flatten())
            .try_for_each(|it| it.check_version())
            .map_err(|it| error(peer, "state_directory", it))?;
        peer.config.handover.and(directory).into_iter().for_each(|it| remove_terms(it));

        let traces =
            Vec::from_iter([Trace::of_key(peer), Trace::of_file(peer)].into_iter().flatten());
        let last = traces.iter().find_map(Trace::read).or_else(|| files.as_ref()?[1].line()?.ok());
        last.iter().try_for_each(|it| numbers::check(peer, it))?;
        let [of_id, own] = [0, 1].map(|it| files.as_ref()?[it].line()?.ok());
        let lines = Vec::from_iter(traces.iter().filter_map(Trace::read).chain(own));
        let read = |line: &Line| list.is_named_in(line).then(|| list.record(line));
        let mut records = Vec::from_iter(lines.iter().filter_map(read));
        if records.is_empty() {
            records.extend(release_of_lower_generation(peer, &list));
        }
        let of_id = of_id.as_ref().and_then(read).map(generations_of);
        let mut kept = merge(records.into_iter().chain(of_id));
        // A crane whose key was replaced has no generation yet, but its release holds.
        let former = lines.iter().filter(|it| list.had_other_key_in(it));
        let former = merge(former.map(|it| list.record(it)));
        if former.standing.forbids() && !kept.term.is_after(former.term) {
            kept = ControlRecord { generations: kept.generations, ..former };
        }
        let mut state = Self {
            list,
            files,
            traces,
            kept,
            retry: Retry::default(),
            is_saving: false,
            has_put_off_save: false,
        };
        // Even a file that has this record needs a guard, and may name the crane by a key that is on its way out.
        if kept != ControlRecord::default() {
            state.save();
        } else if last.is_some() || peer.consoles.2.contains(&peer.config.peers[0].console) {
            // The crane checks the numbers too, so a disk that cannot take this one is worth no alarm.
            state.save();
            state.is_saving = false;
        }
        Ok(state)
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, remembered: Option<Line>) {
        // Another crane may have had this id.
        let remembered = remembered.filter(|it| self.list.is_named_in(it));
        let remembered = remembered.map(|it| self.list.record(&it));
        let generations = merge(remembered.into_iter().chain([self.kept])).generations;
        // With no list there is no other console, and a new connection asks for control.
        let record = connection.config().handover.and(remembered).unwrap_or_default();
        connection.restore_control_record(ControlRecord { generations, ..record });
        let ControlRecord { standing, term, release: id, term_before_take, .. } = self.kept;
        if standing.forbids() {
            let term = if has_term(self.kept) { term } else { Term::NONE };
            let is_confirmed = standing == Standing::Released;
            connection.repeat_release(KeptRelease { id, term, is_confirmed, term_before_take });
        }
    }

    pub fn remember(&self, connection: &Connection) -> Option<Line> {
        Some(self.list.line(connection.console_record()?))
    }

    /// Saves each change. Call it before the connection next transmits. A console that has released sends nothing that could
    /// give it control, so its changes wait for [`finish_save`](Self::finish_save).
    pub fn poll(&mut self, connection: &mut Connection) {
        let Some(heard) = connection.console_record() else { return };
        let standing = self.follow(connection, heard);
        let release = connection.kept_release();
        let term = match (self.kept.standing.forbids(), standing.forbids()) {
            (false, false) => self.kept.term,
            (true, false) => self.kept.term.next().later(heard.term),
            (_, true) => self.kept.term.later(release.unwrap_or_default().term),
        };
        let term_before_take = release.and_then(|it| it.term_before_take);
        let release = release.map_or(self.kept.release, |it| it.id);
        let record =
            ControlRecord { term, standing, release, term_before_take, ..generations_of(heard) };
        self.has_put_off_save |= std::mem::replace(&mut self.kept, record) != record;
        if !connection.is_releasing() {
            self.finish_save();
        }
        if self.retry.is_due() {
            self.write_traces();
        }
        if self.is_saving {
            self.is_saving = !self.is_saved();
            connection.note_console_record(now(), !self.is_saving);
        }
    }

    pub fn has_put_off_save(&self) -> bool {
        self.has_put_off_save
    }

    pub fn finish_save(&mut self) {
        if std::mem::take(&mut self.has_put_off_save) {
            self.save();
        }
    }

    fn is_saved(&self) -> bool {
        self.files.iter().flatten().all(StateFile::is_saved) && !self.retry.is_pending()
    }

    /// Compares the kept release with the crane's last word. Returns what is to be kept from now on.
    fn follow(&self, connection: &mut Connection, heard: ControlRecord) -> Standing {
        if connection.kept_release().is_none() {
            let takes_by_itself =
                connection.config().handover.is_none_or(|it| it.take_waiting && !it.standby);
            match (heard.standing.controller(), connection.may_control()) {
                (Some(_), true) => return Standing::Untaken,
                // It asks to resume, or has accepted an offer, and the crane's answer is still to come.
                (Some(_), false) | (None, true) => return self.kept.standing,
                (None, false) => {}
            }
            match connection.crane_control(now()) {
                // Whoever has released it, this console would get it if it forgot that.
                CraneControl::Released if takes_by_itself => {}
                CraneControl::Unknown => return self.kept.standing,
                _ => return Standing::Untaken,
            }
            connection.repeat_release(KeptRelease { is_confirmed: true, ..KeptRelease::default() });
        }
        let is_confirmed = connection.kept_release().is_some_and(|it| it.is_confirmed);
        if is_confirmed { Standing::Released } else { Standing::Stopped }
    }

    fn save(&mut self) {
        self.is_saving = true;
        self.write_traces();
        let Some([of_id, own]) = &self.files else { return };
        own.keep(self.list.line(self.kept));
        if self.kept.generations.iter().any(|&it| it > 0) {
            of_id.keep(self.list.line(generations_of(self.kept)));
        }
    }

    fn write_traces(&mut self) {
        let line = self.list.line(self.kept);
        let failures = self.traces.iter().filter(|it| it.write(&line).is_err()).count();
        self.retry = Retry::unless(failures == 0);
    }
}

/// Whether the term of a record with a release is that release's. One that was given before the crane was heard has none.
fn has_term(ControlRecord { standing, release, .. }: ControlRecord) -> bool {
    standing == Standing::Released || (release != ReleaseId::default() && !release.is_to_save())
}

/// A higher generation stands for a new host. Others may have taken the crane since this one had it.
fn own_file(peer: &PeerSettings) -> String {
    let unit = format!("{} {}", unit_of(peer), peer.config.generation);
    format!("console-{}-{:016x}", peer.config.id, hash(unit))
}

/// What this console had released before its generation was raised. A release with no term would undo any later take,
/// so it counts only if no other host can have had a generation between.
fn release_of_lower_generation(peer: &PeerSettings, list: &List) -> Option<ControlRecord> {
    const LOOK_BACK: usize = 16;
    let of_generation = |generation| {
        let mut peer = peer.clone();
        peer.config.generation = generation;
        let traces = [Trace::of_key(&peer), Trace::of_file(&peer)].map(|it| it?.read());
        let saved = peer
            .state_directory
            .as_ref()
            .and_then(|it| file::read(&it.join(own_file(&peer)))?.ok());
        let lines = traces
            .into_iter()
            .chain([saved])
            .flatten()
            .filter(|it| list.is_named_in(it) || list.had_other_key_in(it));
        let mut records = lines.map(|it| list.record(&it)).peekable();
        records.peek().is_some().then(|| (generation, merge(records)))
    };
    let (generation, record) =
        (0..peer.config.generation).rev().take(LOOK_BACK).find_map(of_generation)?;
    let is_last = generation + 1 == peer.config.generation;
    (record.standing.forbids() && (is_last || has_term(record))).then_some(record)
}

/// After a downgrade, this file of version 1 would grant control that is out of date.
fn remove_terms(directory: &Path) {
    static DONE: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    let terms = directory.join("terms");
    if terms.exists() && DONE.lock().insert(directory.into()) {
        writers::remove(terms);
    }
}

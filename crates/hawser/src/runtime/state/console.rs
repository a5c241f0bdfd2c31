//! What an initiator remembers of its responder.
//!
//! The responder's generation is saved if it is above 0, and nothing waits for that. A console of a list also saves
//! its last term, in a [`TermFile`], and its commands wait for that.

use std::sync::Arc;

use hawser_proto::{Connection, Console, ControlRecord, ControlState, PeerKey};

use super::Remembered;
use super::file::StateFile;
use super::line::{List, hash};
use super::terms::{Entry, Key, Receipt, TermFile};
use crate::config::PeerSettings;

pub struct ConsoleState {
    list: List,
    file: Option<Arc<StateFile>>,
    /// What the file has, or is about to.
    generations: [u32; Console::COUNT as usize],
    term: Option<SavedTerm>,
}

struct SavedTerm {
    file: Arc<TermFile>,
    key: Key,
    /// What the file has, or is about to.
    entry: Option<Entry>,
}

impl ConsoleState {
    /// This waits for the disk, so a worker must not call it.
    pub fn open(peer: &PeerSettings) -> Self {
        let (list, name) = (List::of(peer), format!("generation-{}", peer.config.id));
        let file = peer.state_directory.as_ref().map(|it| StateFile::open(it.join(name)));
        let saved = file.as_ref().and_then(|it| list.record(&it.line()?));
        let directory = peer.state_directory.as_ref().filter(|_| peer.config.handover.is_some());
        let term = directory.map(|directory| {
            let PeerKey { console, key: crane } = peer.config.peers[0];
            let key = (peer.config.id.0, hash(peer.consoles.of(console)), hash(crane.to_string()));
            let file = TermFile::open(directory);
            SavedTerm { entry: file.get(key), file, key }
        });
        Self { list, file, generations: saved.unwrap_or_default().generations, term }
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, remembered: Option<Remembered>) {
        let saved = ControlRecord { generations: self.generations, ..ControlRecord::default() };
        let record = remembered.and_then(|it| self.list.record(&it.line)).unwrap_or(saved);
        let own = connection.config().peers[0].console;
        let on_disk = self
            .term
            .as_ref()
            .and_then(|it| it.file.get(it.key))
            .map(|it| ControlState { term: it.term, controller: it.has_control.then_some(own) });
        // With no list there is no other console, and a new connection asks for control.
        let control = record.control.or(on_disk).filter(|_| connection.config().handover.is_some());
        let foreign = self.term.as_ref().and_then(|it| it.file.foreign_term(it.key));
        connection.restore_control_record(ControlRecord { control, foreign, ..record });
    }

    pub fn remember(&self, connection: &Connection) -> Option<Remembered> {
        Some(Remembered { line: self.list.line(connection.console_record()?), is_current: true })
    }

    /// For all that has been [polled](Self::poll). There is none if it saves no term.
    pub fn receipt(&self) -> Option<Receipt> {
        self.term.as_ref().map(|it| it.file.receipt())
    }

    /// Saves the term and the generation when they have changed.
    pub fn poll(&mut self, connection: &Connection) {
        let ControlRecord { control, generations, .. } =
            connection.console_record().unwrap_or_default();
        if let Some((saved, ControlState { term, controller })) = self.term.as_mut().zip(control) {
            let entry = Entry { term, has_control: controller.is_some() };
            if saved.entry.replace(entry) != Some(entry) {
                saved.file.save(saved.key, entry);
            }
        }
        if let Some(file) = self.file.as_ref().filter(|_| generations != self.generations) {
            self.generations = generations;
            file.save(self.list.line(ControlRecord { generations, ..ControlRecord::default() }));
        }
    }
}

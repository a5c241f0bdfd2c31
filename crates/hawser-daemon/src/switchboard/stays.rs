//! The cranes of a host's last file, in a file in memory. Its next run then knows which have left that and come back.
//!
//! A host that finds none takes every crane to have stayed, so to lose the file ends no drive.
//!
//! Two containers may have their configuration files at one path, so only a key tells them apart. But a host may have
//! another key for each peer, and any peer may go. So it writes a copy for its first desk and one for its last, and looks
//! for that of every desk.

use std::io::{self, Write};

use hawser::config::{PeerSettings, Switched};
use hawser_control::Stays;
use hawser_io::{open_boot_file, remove_boot_file};

#[derive(Default)]
pub(super) struct SavedStays {
    names: Vec<String>,
    saved: Option<Stays>,
}

impl SavedStays {
    /// Those of the last run that has had one of these desks.
    pub fn open(peers: &[PeerSettings]) -> Self {
        let mut own = Self::default();
        for name in names_for(peers) {
            let Ok(text) = open_boot_file(&name, false).and_then(io::read_to_string) else {
                continue;
            };
            let all = own.saved.into_iter().chain(serde_json::from_str(&text).ok());
            own.saved = all.max_by_key(|it| it.loaded_ns);
            own.names.push(name);
        }
        own.follow(peers);
        own
    }

    pub fn last(&self) -> Option<Stays> {
        self.saved.clone()
    }

    /// Call it after a reload.
    pub fn follow(&mut self, peers: &[PeerSettings]) {
        let mut all = names_for(peers);
        let names = Vec::from_iter([all.next(), all.next_back()].into_iter().flatten());
        let old = std::mem::replace(&mut self.names, names);
        if old != self.names {
            self.write();
            old.iter().filter(|it| !self.names.contains(it)).for_each(|it| remove_boot_file(it));
        }
    }

    /// An endpoint that has never had a crane for desks writes nothing.
    pub fn save(&mut self, stays: Stays) {
        if self.saved.is_some() || !stays.cranes.is_empty() {
            self.saved = Some(stays);
            self.write();
        }
    }

    fn write(&self) {
        let Some(stays) = &self.saved else { return };
        let text = serde_json::to_vec(stays).expect("its keys are numbers");
        for name in &self.names {
            let file = open_boot_file(name, true);
            // An old one would end the drives of the cranes that it lacks.
            if file.and_then(|mut it| it.set_len(0).and_then(|()| it.write_all(&text))).is_err() {
                remove_boot_file(name);
            }
        }
    }
}

fn names_for(peers: &[PeerSettings]) -> impl DoubleEndedIterator<Item = String> {
    let is_desk =
        |it: &&PeerSettings| matches!(it.switched(), Some(Switched::Desk | Switched::Watcher));
    peers.iter().filter(is_desk).filter_map(|desk| {
        let (key, file) = (desk.config.key.public(), desk.file.as_ref()?);
        let hash = blake3::hash(&[&key.0, file.as_os_str().as_encoded_bytes()].concat());
        Some(format!("hawser-cranes-{:.16}", hash.to_hex()))
    })
}

//! The cranes of a host's last file, in a file in memory. Its next run then knows which have left that and come back.
//!
//! A host that finds none takes every crane to have stayed, so to lose the file ends no drive.

use std::io::{self, Write};
use std::path::Path;

use hawser_control::Stays;
use hawser_io::{open_boot_file, remove_boot_file};
use hawser_proto::PublicKey;

pub(super) struct SavedStays {
    name: String,
    saved: Option<Stays>,
}

impl SavedStays {
    /// Those of the last run of this configuration file. Two containers may have theirs at one path, but not one key.
    pub fn open(file: &Path, key: PublicKey) -> Self {
        let hash = blake3::hash(&[&key.0, file.as_os_str().as_encoded_bytes()].concat());
        let name = format!("hawser-cranes-{:.16}", hash.to_hex());
        let text = open_boot_file(&name, false).and_then(io::read_to_string);
        Self { saved: text.ok().and_then(|it| serde_json::from_str(&it).ok()), name }
    }

    pub fn last(&self) -> Option<Stays> {
        self.saved.clone()
    }

    /// An endpoint that has never had a crane for desks writes nothing.
    pub fn save(&mut self, stays: Stays) {
        if self.saved.as_ref().map_or(stays.cranes.is_empty(), |it| *it == stays) {
            return;
        }
        let text = serde_json::to_vec(&stays).expect("its keys are numbers");
        let file = open_boot_file(&self.name, true);
        // An old one would end the drives of the cranes that it lacks.
        if file.and_then(|mut it| it.set_len(0).and_then(|()| it.write_all(&text))).is_err() {
            remove_boot_file(&self.name);
        }
        self.saved = Some(stays);
    }
}

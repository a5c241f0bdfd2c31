//! What the last run of an end has saved in this boot, where every other run on the host finds it.
//!
//! A service and a run by hand have different directories, and often different users. Traces are the one place that
//! they share. Any user can write there, so each has a MAC under the end's key, and none names a controller.
//!
//! ```text
//! MAC  FILE
//! a line
//! ```

use std::io;
use std::os::unix::fs::FileExt;

use hawser_io::{boot_id, open_host_file};
use hawser_proto::{PrivateKey, Role};

use super::line::{LINE_LEN, Line, hash};
use crate::config::PeerSettings;

/// The first row is padded to this many bytes, so that one write replaces all.
const ROW_LEN: usize = 512;

pub struct Trace {
    name: String,
    /// The endpoint's file, for whoever wonders what this is.
    owner: String,
    key: PrivateKey,
    boot: u128,
}

impl Trace {
    /// The trace of all runs with this key and id, whatever their files are. A program that has no place for any
    /// state has none.
    pub fn of_key(peer: &PeerSettings) -> Option<Self> {
        let config = &peer.config;
        let other = match config.role {
            Role::Initiator => format!("{} {}", config.peers[0].key, config.generation),
            Role::Responder => String::new(),
        };
        let name = config.key.0.mac("trace name", &[&config.id.0.to_be_bytes(), other.as_bytes()]);
        let keeps_state = peer.state_directory.is_some() || config.handover.is_some();
        keeps_state.then(|| Self::named(peer, hash(name)))?
    }

    /// The trace of all runs of this file, whatever their keys are. A program that has no file has none.
    pub fn of_file(peer: &PeerSettings) -> Option<Self> {
        let name = format!("{} {}", peer.file.as_ref()?.display(), peer.name);
        match peer.config.role {
            Role::Initiator => Self::named(
                peer,
                hash(format!("{name} {} {}", peer.config.id, peer.config.generation)),
            ),
            Role::Responder => Self::named(peer, hash(name)),
        }
    }

    fn named(peer: &PeerSettings, name: u64) -> Option<Self> {
        let owner = peer.file.as_ref().map(|it| it.display().to_string()).unwrap_or_default();
        let name = format!("hawser-trace-{name:016x}");
        Some(Self { name, owner, key: peer.config.key.clone(), boot: boot_id()? })
    }

    pub fn read(&self) -> Option<Line> {
        let mut bytes = [0; ROW_LEN + LINE_LEN];
        open_host_file(&self.name, false).ok()?.read_exact_at(&mut bytes, 0).ok()?;
        let line = str::from_utf8(&bytes[ROW_LEN..]).ok()?;
        bytes.starts_with(self.mac(line).as_bytes()).then(|| Line::parse(line).ok())?
    }

    pub fn write(&self, line: &Line) -> io::Result<()> {
        let text = line.text();
        let mut bytes = format!("{} {}", self.mac(&text), self.owner).into_bytes();
        bytes.resize(ROW_LEN - 1, b' ');
        bytes.extend(format!("\n{text}").bytes());
        open_host_file(&self.name, true)?.write_all_at(&bytes, 0)
    }

    fn mac(&self, line: &str) -> String {
        let parts = [&self.boot.to_be_bytes(), self.name.as_bytes(), line.as_bytes()];
        format!("{:032x}", u128::from_be_bytes(self.key.0.mac("trace", &parts)))
    }
}

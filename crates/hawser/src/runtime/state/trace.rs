//! What the last run of a crane's file has saved, where every other run of that file on the host finds it.
//!
//! A service and a run by hand have different directories, and often different users. The trace is the one place that
//! they share. Any user can write there, so it has a MAC under the crane's key, and like a disk it may only forbid.
//!
//! ```text
//! MAC  FILE
//! a line
//! ```

use std::os::unix::fs::FileExt;

use hawser_io::{boot_id, open_host_file};
use hawser_proto::PrivateKey;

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
    /// A program that has no file has none.
    pub fn open(peer: &PeerSettings) -> Option<Self> {
        let owner = peer.file.as_ref()?.display().to_string();
        let name = format!("hawser-trace-{:016x}", hash(format!("{owner} {}", peer.name)));
        Some(Self { name, owner, key: peer.config.key.clone(), boot: boot_id()? })
    }

    pub fn read(&self) -> Option<Line> {
        let mut bytes = [0; ROW_LEN + LINE_LEN];
        open_host_file(&self.name, false).ok()?.read_exact_at(&mut bytes, 0).ok()?;
        let line = str::from_utf8(&bytes[ROW_LEN..]).ok()?;
        bytes.starts_with(self.mac(line).as_bytes()).then(|| Line::parse(line).ok())?
    }

    pub fn write(&self, line: &Line) {
        let text = line.text();
        let mut bytes = format!("{} {}", self.mac(&text), self.owner).into_bytes();
        bytes.resize(ROW_LEN - 1, b' ');
        bytes.extend(format!("\n{text}").bytes());
        open_host_file(&self.name, true).and_then(|it| it.write_all_at(&bytes, 0)).ok();
    }

    fn mac(&self, line: &str) -> String {
        let parts = [&self.boot.to_be_bytes(), self.name.as_bytes(), line.as_bytes()];
        format!("{:032x}", u128::from_be_bytes(self.key.0.mac("trace", &parts)))
    }
}

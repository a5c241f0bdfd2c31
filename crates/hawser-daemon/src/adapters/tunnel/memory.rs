//! The TCP connections that may carry data to a crane, in a file in memory, for the next process.
//!
//! Only what is in the file is allowed, so a file that is lost or cut short costs connections and nothing else. It is
//! removed at a change of control, and no boot leaves one.

use std::collections::HashSet;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::{env, fs};

use hawser::config::PeerSettings;
use hawser_io::{boot_files, boot_id, open_boot_file, open_host_file, remove_boot_file};
use hawser_proto::ConnectionConfig;
use rustix::process::geteuid;

/// The files of one device.
#[derive(Clone)]
pub(super) struct Memories {
    /// There is none if boots cannot be told apart.
    prefix: Option<String>,
}

/// The file of one peer. It is opened only while it is used, since a centre has thousands.
#[derive(Default)]
pub(super) struct Memory {
    name: Option<String>,
    /// How many it holds.
    pub lines: usize,
}

impl Memories {
    /// Call it once for a run, when that has the device.
    pub fn of(device: &str, peers: &[PeerSettings]) -> Self {
        let network = fs::metadata("/proc/thread-self/ns/net").map_or(0, |it| it.ino());
        let hash = |boot| blake3::hash(format!("{boot} {network} {device}").as_bytes()).to_hex();
        let prefix = boot_id().map(|boot| format!("hawser-tcp-{}-", &hash(boot)[..16]));
        let marks = prefix.iter().map(|it| format!("{it}last-run")).chain(mark_of_file(peers));
        let other_runs = marks.filter(|name| !follows_itself(name, Some(device))).count();
        let memories = Self { prefix };
        if other_runs > 0 {
            memories.keep_only(&[]);
        }
        memories
    }

    pub fn of_peer(&self, ConnectionConfig { id, role, .. }: &ConnectionConfig) -> Memory {
        Memory { name: self.prefix.as_ref().map(|it| format!("{it}{role:?}-{}", id.0)), lines: 0 }
    }

    /// Removes the files of all other peers, which would miss the changes of control from now on.
    pub fn keep_only(&self, peers: &[PeerSettings]) {
        let Some(prefix) = &self.prefix else { return };
        let kept: HashSet<_> = peers.iter().flat_map(|it| self.of_peer(&it.config).name).collect();
        let others = boot_files().filter(|it| it.starts_with(prefix) && !kept.contains(it));
        others.for_each(|name| remove_boot_file(&name));
    }
}

/// A run with no tunnel sees changes of control that no guard does, so it tells the next one that has a tunnel.
pub(crate) fn note_run_with_no_tunnel(peers: &[PeerSettings]) {
    if let Some(name) = mark_of_file(peers).filter(|it| open_host_file(it, false).is_ok()) {
        follows_itself(&name, None);
    }
}

fn mark_of_file(peers: &[PeerSettings]) -> Option<String> {
    let file = peers.first()?.file.as_ref()?.as_os_str().as_encoded_bytes();
    Some(format!("hawser-tcp-{}-last-run", &blake3::hash(file).to_hex()[..16]))
}

/// Whether the last run of a device, or of a file, had the same memory as this one. A service and a run by hand do not.
/// Any user can write the mark that tells, but it can only take connections away.
fn follows_itself(name: &str, device: Option<&str>) -> bool {
    let own = format!("{:?} {:?} {device:?}", geteuid(), env::var_os("RUNTIME_DIRECTORY"));
    let (own, mut last) = (blake3::hash(own.as_bytes()), [0; blake3::OUT_LEN]);
    let swap = |file: fs::File| {
        file.read_at(&mut last, 0)?;
        file.write_all_at(own.as_bytes(), 0)
    };
    open_host_file(name, true).and_then(swap).is_ok() && own == last
}

impl Memory {
    /// Its whole lines.
    pub fn read(&mut self) -> String {
        let read = |name: &String| open_boot_file(name, false).and_then(io::read_to_string).ok();
        let mut text = self.name.as_ref().and_then(read).unwrap_or_default();
        text.truncate(text.rfind('\n').map_or(0, |at| at + 1));
        self.lines = text.lines().count();
        text
    }

    pub fn append(&mut self, lines: impl IntoIterator<Item = String>) {
        let Some(name) = &self.name else { return };
        let text = String::from_iter(lines.into_iter().inspect(|_| self.lines += 1));
        let append = |mut file: fs::File| {
            file.seek(SeekFrom::End(0))?;
            file.write_all(text.as_bytes())
        };
        open_boot_file(name, true).and_then(append).ok();
    }

    pub fn clear(&mut self) {
        self.name.iter().for_each(|name| remove_boot_file(name));
        self.lines = 0;
    }
}

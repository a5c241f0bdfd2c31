//! The [flows](super::flows) of a tunnel, in a file in memory, for the next process.
//!
//! Only the TCP connections in the file are allowed, so a file that is lost or cut short costs connections. No boot leaves
//! one. Only the run that [directly follows](last_run) its writer for that peer uses it.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use hawser::config::PeerSettings;
use hawser::runtime::Holder;
use hawser::runtime::last_run::{self, Run};
use hawser_io::{boot_files, boot_id, open_boot_file, remove_boot_file};
use hawser_proto::ConnectionConfig;
use parking_lot::Mutex;

/// The end of the name of the file that says which run has written the others.
const WRITER: &str = "writer";

/// The files of one device.
#[derive(Clone)]
pub(super) struct Memories {
    /// There is none if boots cannot be told apart.
    prefix: Option<String>,
    /// By the name of its peer's file.
    holders: Arc<Mutex<HashMap<String, LastHolder>>>,
}

/// Who had control last. Only this process knows it, so it outlasts a reload and no restart.
type LastHolder = Arc<Mutex<Option<Holder>>>;

/// The file of one peer. It is opened only while it is used, since a centre has thousands.
#[derive(Default)]
pub(super) struct Memory {
    name: Option<String>,
    /// How many it holds.
    pub lines: usize,
    /// Those under which its connections were opened. Clear it when they change.
    pub generations: Generations,
    pub holder: LastHolder,
}

/// The first line of a file has them. A file with no such line is of use only while no generation has been raised.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Generations {
    pub own: u32,
    pub controllers: u32,
    /// The far end behind a switchboard, if one has been named.
    pub desk: Option<u16>,
}

impl Generations {
    fn line(self) -> String {
        let desk = self.desk.map(|it| format!(" {it}")).unwrap_or_default();
        format!("generations {} {}{desk}\n", self.own, self.controllers)
    }

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.strip_prefix("generations ")?.split(' ');
        let (own, controllers) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        Some(Self { own, controllers, desk: words.next().and_then(|it| it.parse().ok()) })
    }
}

impl Memories {
    /// Call it once for a run, when that has the device.
    pub fn of(device: &str, peers: &[PeerSettings]) -> Self {
        let network = fs::metadata("/proc/thread-self/ns/net").map_or(0, |it| it.ino());
        let hash = |boot| blake3::hash(format!("{boot} {network} {device}").as_bytes()).to_hex();
        let prefix = boot_id().map(|boot| format!("hawser-tcp-{}-", &hash(boot)[..16]));
        let memories = Self { prefix, holders: Arc::default() };
        let (last_runs, writer) = (last_run::claim(peers), memories.writer());
        let heirs = peers.iter().zip(last_runs).filter(|(_, run)| run.is_some() && *run == writer);
        memories.keep_only(heirs.map(|(peer, _)| peer));
        let (file, own) = (memories.file_of_writer(), last_run::own());
        file.zip(own).map(|(file, own)| file.write_all_at(&own, 0));
        memories
    }

    pub fn of_peer(&self, ConnectionConfig { id, role, .. }: &ConnectionConfig) -> Memory {
        let name = self.prefix.as_ref().map(|it| format!("{it}{role:?}-{}", id.0));
        let holder = name.clone().map(|it| self.holders.lock().entry(it).or_default().clone());
        Memory { name, holder: holder.unwrap_or_default(), ..Memory::default() }
    }

    /// Removes the files of all other peers, which would miss the changes of control from now on.
    pub fn keep_only<'a>(&self, peers: impl IntoIterator<Item = &'a PeerSettings>) {
        let Some(prefix) = &self.prefix else { return };
        let kept = peers.into_iter().flat_map(|it| self.of_peer(&it.config).name);
        let kept: HashSet<_> = kept.chain([format!("{prefix}{WRITER}")]).collect();
        self.holders.lock().retain(|name, _| kept.contains(name));
        let others = boot_files().filter(|it| it.starts_with(prefix) && !kept.contains(it));
        others.for_each(|name| remove_boot_file(&name));
    }

    /// The run that has written the files.
    fn writer(&self) -> Option<Run> {
        let mut run = Run::default();
        self.file_of_writer()?.read_exact_at(&mut run, 0).ok().map(|()| run)
    }

    fn file_of_writer(&self) -> Option<fs::File> {
        open_boot_file(&format!("{}{WRITER}", self.prefix.as_ref()?), true).ok()
    }
}

impl Memory {
    /// Its whole lines.
    pub fn read(&mut self) -> String {
        let read = |name: &String| open_boot_file(name, false).and_then(io::read_to_string).ok();
        let mut text = self.name.as_ref().and_then(read).unwrap_or_default();
        text.truncate(text.rfind('\n').map_or(0, |at| at + 1));
        self.lines = text.lines().count();
        self.generations = text.lines().next().and_then(Generations::parse).unwrap_or_default();
        text
    }

    pub fn append(&mut self, lines: impl IntoIterator<Item = String>) {
        let mut lines = lines.into_iter().peekable();
        let (Some(name), Some(_)) = (&self.name, lines.peek()) else { return };
        let head = (self.lines == 0).then(|| self.generations.line());
        let text = String::from_iter(head.into_iter().chain(lines).inspect(|_| self.lines += 1));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_keeps_the_desk_if_there_is_one() {
        for (line, desk) in [("generations 1 2", None), ("generations 1 2 65535", Some(u16::MAX))] {
            let known = Generations { own: 1, controllers: 2, desk };
            assert!(known.line().trim() == line && Generations::parse(line) == Some(known));
        }
    }
}

//! The sources that a desk's players know, kept across its reloads and restarts.
//!
//! Each player has a file `rtp/ADDRESS` in the state directory. A thread of its own writes those, so that no worker
//! waits for the disk. A copy in memory outlasts a disk that is full, old or empty.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, mpsc};

use hawser::Direction;
use hawser::config::{EndpointSettings, Switched};
use hawser_io::open_boot_file;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::packet::Position;
use crate::{errln, secrets};

/// Records are padded to this many bytes, so that one is written in place, which a full disk can still take.
const RECORD_LEN: usize = 512;

/// What one player knows.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Known {
    /// The port that its RTP comes from. It takes a known SSRC from another for a collision, and ignores that.
    pub from_port: u16,
    pub sources: Vec<SavedSource>,
}

impl Known {
    /// A longer record may have left anything behind it.
    fn read(file: io::Result<fs::File>) -> Option<Self> {
        Self::deserialize(&mut serde_json::Deserializer::from_reader(io::BufReader::new(
            file.ok()?,
        )))
        .ok()
    }

    fn text(&self) -> String {
        format!("{:RECORD_LEN$}", serde_json::to_string(self).expect("it has no map"))
    }

    fn unix_nanos(&self) -> Option<u64> {
        self.sources.iter().map(|it| it.unix_nanos).max()
    }
}

/// Where one source goes on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SavedSource {
    /// One bit for each that it has had.
    pub payload_types: u128,
    /// Its number is ahead of all that the player has had.
    pub position: Position,
    /// When it had that timestamp, by the wall clock.
    pub unix_nanos: u64,
    pub clock_rate: u64,
}

/// Those of all players, by their addresses.
#[derive(Clone, Default)]
pub(crate) struct SavedSources {
    all: Arc<Mutex<HashMap<SocketAddr, Known>>>,
    wake_writer: Option<mpsc::SyncSender<()>>,
    /// The start of the names of the copies in memory.
    prefix: Option<String>,
}

impl SavedSources {
    /// It reads the disk, so a worker must not call it. A damaged file counts as none.
    pub fn open(settings: &EndpointSettings) -> io::Result<Self> {
        let own = Self::read(settings)?;
        let streams = settings.peers.iter().flat_map(|it| &it.streams);
        let spliced = streams.filter(|it| {
            it.direction == Direction::Receive && it.splices && it.rtcp_address().is_some()
        });
        let players = spliced.filter_map(|it| Some(it.gateway?.address));
        let unknown = BTreeSet::from_iter(players.filter(|&it| own.of(it).sources.is_empty()));
        for player in unknown {
            errln!(
                "warning: this desk has no saved RTP source for {player}, so restart any player \
                 that has had pictures from it: one may keep the last crane's"
            );
        }
        Ok(own)
    }

    fn read(settings: &EndpointSettings) -> io::Result<Self> {
        let mut hosts = settings.peers.iter().filter(|it| it.switched() == Some(Switched::Host));
        // One that the file names comes before the default.
        let named = hosts
            .clone()
            .map(|it| &it.state_directory)
            .filter(|&it| *it != settings.state_directory);
        let directories = BTreeSet::from_iter(named).into_iter().chain([&settings.state_directory]);
        let directories = Vec::from_iter(directories.flatten().map(|it| it.join("rtp")));
        let key =
            hosts.next().map(|it| blake3::hash(it.config.key.public().to_string().as_bytes()));
        let prefix = key.map(|it| format!("hawser-rtp-{}", &it.to_hex()[..16]));
        let Some(directory) = directories.first().cloned() else {
            return Ok(Self { prefix, ..Self::default() });
        };
        let files = directories.iter().flat_map(fs::read_dir).flatten().flatten();
        let mut found = Vec::from_iter(files.filter_map(|file| {
            Some((
                file.file_name().to_str()?.parse().ok()?,
                Known::read(fs::File::open(file.path()))?,
            ))
        }));
        found.sort_by_key(|it| it.1.unix_nanos());
        let mut written = HashMap::from_iter(found);
        let (wake_writer, wakes) = mpsc::sync_channel(1);
        let own =
            Self { all: Arc::new(written.clone().into()), wake_writer: Some(wake_writer), prefix };
        let all = own.all.clone();
        std::thread::Builder::new().name("rtp".into()).spawn(move || {
            let mut failures = wakes.into_iter().filter_map(|()| {
                let wanted = all.lock().clone();
                let mut changed = wanted.iter().filter(|it| written.get(it.0) != Some(it.1));
                let outcome = changed.try_for_each(|(player, it)| write(&directory, *player, it));
                outcome.map(|()| written = wanted).err()
            });
            if let Some(error) = failures.next() {
                errln!("warning: restart this desk's players whenever it boots: {error:#}");
            }
            failures.for_each(drop);
        })?;
        Ok(own)
    }

    pub(super) fn of(&self, player: SocketAddr) -> Known {
        let all = [self.all.lock().get(&player).cloned(), Known::read(self.copy(player, false))];
        all.into_iter().flatten().max_by_key(Known::unix_nanos).unwrap_or_default()
    }

    pub(super) fn save(&self, player: SocketAddr, known: Known) {
        self.copy(player, true).and_then(|it| it.write_all_at(known.text().as_bytes(), 0)).ok();
        self.all.lock().insert(player, known);
        // It may have been woken already.
        self.wake_writer.iter().for_each(|it| _ = it.try_send(()));
    }

    fn copy(&self, player: SocketAddr, create: bool) -> io::Result<fs::File> {
        let prefix = self.prefix.as_ref().ok_or(io::ErrorKind::NotFound)?;
        open_boot_file(&format!("{prefix}-{player}"), create)
    }
}

fn write(directory: &Path, player: SocketAddr, known: &Known) -> anyhow::Result<()> {
    let [new, file] = [".new", ""].map(|suffix| directory.join(format!("{player}{suffix}")));
    if let Ok(file) = fs::File::options().write(true).open(&file) {
        return Ok(file
            .write_all_at(known.text().as_bytes(), 0)
            .and_then(|()| file.sync_data())?);
    }
    secrets::create_directory(directory)?;
    // A crash may have left one.
    fs::remove_file(&new).ok();
    secrets::create(&new, &known.text(), secrets::PRIVATE)?;
    Ok(fs::rename(new, &file).and_then(|()| secrets::sync_name(&file))?)
}

//! The sources that a desk's players know, kept across its reloads and restarts.
//!
//! Each player has a file `rtp/ADDRESS` in the state directory. A thread of its own writes those, so that no worker
//! waits for the disk.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::packet::Position;
use crate::{errln, secrets};

/// What one player knows.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Known {
    /// The port that its RTP comes from. It takes a known SSRC from another for a collision, and ignores that.
    pub from_port: u16,
    pub sources: Vec<SavedSource>,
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
}

impl SavedSources {
    /// It reads the disk, so a worker must not call it. A damaged file counts as none.
    pub fn open(state_directory: Option<&Path>) -> io::Result<Self> {
        let Some(directory) = state_directory.map(|it| it.join("rtp")) else {
            return Ok(Self::default());
        };
        let files = fs::read_dir(&directory).into_iter().flatten().flatten();
        let mut written = HashMap::from_iter(files.filter_map(|file| {
            let player = file.file_name().to_str()?.parse().ok()?;
            Some((player, serde_json::from_slice(&fs::read(file.path()).ok()?).ok()?))
        }));
        let (wake_writer, wakes) = mpsc::sync_channel(1);
        let own = Self { all: Arc::new(written.clone().into()), wake_writer: Some(wake_writer) };
        let all = own.all.clone();
        std::thread::Builder::new().name("rtp".into()).spawn(move || {
            let mut failures = wakes.into_iter().filter_map(|()| {
                let wanted = all.lock().clone();
                let mut changed = wanted.iter().filter(|it| written.get(it.0) != Some(it.1));
                let outcome = changed.try_for_each(|(player, it)| write(&directory, *player, it));
                outcome.map(|()| written = wanted).err()
            });
            if let Some(error) = failures.next() {
                errln!("warning: restart this desk's players whenever it restarts: {error:#}");
            }
            failures.for_each(drop);
        })?;
        Ok(own)
    }

    pub(super) fn of(&self, player: SocketAddr) -> Known {
        self.all.lock().get(&player).cloned().unwrap_or_default()
    }

    pub(super) fn save(&self, player: SocketAddr, known: Known) {
        self.all.lock().insert(player, known);
        // It may have been woken already.
        self.wake_writer.iter().for_each(|it| _ = it.try_send(()));
    }
}

fn write(directory: &Path, player: SocketAddr, known: &Known) -> anyhow::Result<()> {
    let [new, file] = [".new", ""].map(|suffix| directory.join(format!("{player}{suffix}")));
    secrets::create_directory(directory)?;
    // A crash may have left one.
    fs::remove_file(&new).ok();
    secrets::create(&new, &serde_json::to_string(known)?, secrets::PRIVATE)?;
    Ok(fs::rename(new, &file).and_then(|()| secrets::sync_name(&file))?)
}

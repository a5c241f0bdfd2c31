//! The file in which a crane remembers its controller across a restart.
//!
//! It has one line of a fixed length: the term, and the controller's public key or `released`. A key
//! stays right when the list of consoles is edited. A file that cannot be understood is ignored.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use hawser_proto::{ConnectionConfig, ControlState, PeerKey, Term};
use parking_lot::Mutex;

const RELEASED: &str = "released";
/// In bytes. One write of this size is not torn by a loss of power.
const LINE_LEN: usize = 80;

/// A thread of its own writes the file, so that no packet waits for the disk.
pub(super) struct ControlFile {
    /// The latest state, which the thread writes whenever it is woken.
    latest: Arc<Mutex<Option<ControlState>>>,
    wake: mpsc::SyncSender<()>,
}

impl ControlFile {
    pub fn open(directory: &Path, config: &ConnectionConfig) -> io::Result<Self> {
        let path = directory.join(format!("controller-{}", config.id));
        fs::create_dir_all(directory)?;
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let saved = parse(&String::from_utf8_lossy(&fs::read(&path)?), &config.peers);
        let (latest, (wake, woken)) = (Arc::new(Mutex::new(saved)), mpsc::sync_channel(1));
        let (state, consoles) = (latest.clone(), config.peers.clone());
        thread::Builder::new().name("control-file".into()).spawn(move || {
            for () in woken {
                let Some(state) = *state.lock() else { continue };
                let written = file.write_all_at(format(state, &consoles).as_bytes(), 0);
                if let Err(error) = written.and_then(|()| file.sync_all()) {
                    tracing::warn!(%error, file = %path.display(), "cannot save the controller");
                }
            }
        })?;
        Ok(Self { latest, wake })
    }

    pub fn state(&self) -> Option<ControlState> {
        *self.latest.lock()
    }

    /// Does nothing if the state has not changed.
    pub fn save(&self, state: ControlState) {
        if self.latest.lock().replace(state) != Some(state) {
            // If the channel is full, the thread has yet to read `latest`.
            _ = self.wake.try_send(());
        }
    }
}

fn format(ControlState { term, controller }: ControlState, consoles: &[PeerKey]) -> String {
    let listed = consoles.iter().find(|it| Some(it.console) == controller);
    let holder = listed.map_or(RELEASED.to_owned(), |it| it.key.to_string());
    format!("{:1$}\n", format!("{} {holder}", term.0), LINE_LEN - 1)
}

/// A controller that is no longer listed counts as released. An older one must not come back in its place.
fn parse(text: &str, consoles: &[PeerKey]) -> Option<ControlState> {
    let (term, holder) = text.lines().next()?.trim_end().split_once(' ')?;
    let controller = consoles.iter().find(|it| it.key.to_string() == holder).map(|it| it.console);
    Some(ControlState { term: Term(term.parse().ok()?), controller })
}

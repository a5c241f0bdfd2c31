//! Which process of this host was the last to run a key, or an endpoint's file.
//!
//! What a process keeps for its successor holds only if no other has run in between, since that may have seen a change of
//! control. The other may have another file, user or directory, or be a program that links the library. So whoever cares
//! [makes](claim) a *mark* for its keys and its file where all users find it, and every connection that starts signs the marks that exist.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use hawser_io::open_host_file;

use super::clock::entropy;
use super::state::hash;
use crate::config::PeerSettings;

/// A random name for one process.
pub type Run = [u8; 32];

/// This process's, unless the kernel has no entropy for it.
pub fn own() -> Option<Run> {
    static OWN: LazyLock<Option<Run>> = LazyLock::new(|| entropy().ok());
    *OWN
}

/// Makes and signs these peers' marks. Returns for each peer the run that had signed all of its, if one had.
pub fn claim(peers: &[PeerSettings]) -> Vec<Option<Run>> {
    let mut signers = BTreeMap::new();
    let last_run = |peer| {
        let runs = marks(peer).map(|it| *signers.entry(it).or_insert_with_key(|it| sign(it)));
        runs.reduce(|one, other| one.filter(|_| one == other))?
    };
    peers.iter().map(last_run).collect()
}

/// Call it before the peer's connection starts.
pub(super) fn note(peer: &PeerSettings) {
    marks(peer).filter(|name| open_host_file(name, false).is_ok()).for_each(|name| _ = sign(&name));
}

fn marks(peer: &PeerSettings) -> impl Iterator<Item = String> {
    let of_file = peer.file.as_ref().map(|it| hash(it.as_os_str().as_encoded_bytes()));
    let of_key = hash(peer.config.key.0.mac("last run", &[]));
    of_file.into_iter().chain([of_key]).map(|it| format!("hawser-last-run-{it:016x}"))
}

/// Returns what the mark had before.
fn sign(name: &str) -> Option<Run> {
    let (file, mut last) = (open_host_file(name, true).ok()?, Run::default());
    let read = file.read_exact_at(&mut last, 0);
    file.write_all_at(&own()?, 0).and(read).ok().map(|()| last)
}

//! The files beside the socket. They outlast the service, so that its programs can rely on them between two runs.

use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use hawser::ring::socket::{beside, run_mark};
use rustix::fs::{FileType, Mode, OFlags};

/// Those of one socket. If one cannot be made, its programs make do without.
#[derive(Clone)]
pub(super) struct Marks {
    socket: PathBuf,
    /// The name of this run.
    pub run: PathBuf,
}

impl Marks {
    /// Call it once the socket listens, and before any peer starts.
    pub fn new(socket: &Path) -> Self {
        let (mark, run) =
            (run_mark(socket), format!("{}-{}", std::process::id(), hawser_io::now()));
        if mark.is_symlink() {
            fs::remove_file(&mark).ok();
        }
        symlink(&run, mark).ok();
        Self { socket: socket.into(), run: run.into() }
    }

    /// A new opening of the empty file in which this user's programs lock their streams. No other user can open it.
    pub fn open_locks(&self, uid: u32) -> Option<OwnedFd> {
        let flags = OFlags::CREATE | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file =
            rustix::fs::open(beside(&self.socket, &format!("{uid}.lock")), flags, Mode::RUSR)
                .ok()?;
        let status = rustix::fs::fstat(&file).ok()?;
        let is_own = status.st_uid == nix::unistd::geteuid().as_raw();
        (is_own && FileType::from_raw_mode(status.st_mode).is_file() && status.st_size == 0)
            .then_some(file)
    }
}

//! One run at a time for each output.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::{errln, secrets};

/// The lock of the output's directory. Take it before reading the inventory, so that the last run has the last edit.
pub struct Lock {
    _directory: File,
    /// The directory, if this run has made it.
    made: Option<PathBuf>,
}

impl Lock {
    /// Waits for any other run.
    pub fn take(directory: &Path) -> anyhow::Result<Self> {
        loop {
            let made = (!directory.exists()).then(|| directory.to_owned());
            secrets::create_directory(directory)?;
            match lock(directory) {
                // The other run has made it, failed, and removed it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                locked => {
                    let context = || format!("cannot lock {}", directory.display());
                    return Ok(Self { _directory: locked.with_context(context)?, made });
                }
            }
        }
    }
}

impl Drop for Lock {
    /// A first run that is refused leaves nothing behind. A directory that has files stays.
    fn drop(&mut self) {
        self.made.iter().for_each(|it| _ = fs::remove_dir(it));
    }
}

fn lock(directory: &Path) -> io::Result<File> {
    let file = File::open(directory)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            errln!("Waiting for another run of `hawser fleet` in {}.", directory.display());
            file.lock()?;
        }
        tried => tried?,
    }
    let is_same = file.metadata()?.ino() == directory.metadata()?.ino();
    if is_same { Ok(file) } else { Err(io::ErrorKind::NotFound.into()) }
}

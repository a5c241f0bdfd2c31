//! Making secrets, and keeping them in files that only their owner can read.

use std::fs::{DirBuilder, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use hawser::config::{self, text::Text};

/// The mode of a file that holds a secret.
pub const PRIVATE: u32 = 0o600;
/// The mode of one that does not, before the umask.
pub const PUBLIC: u32 = 0o666;

/// Fresh bytes from the operating system.
pub fn random() -> anyhow::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(|error| anyhow!("cannot get random bytes: {error}"))?;
    Ok(bytes)
}

/// When a token that is issued now for this long expires.
pub fn expiry(valid_for: Duration) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(valid_for).as_secs()
}

/// Reads a file that holds one secret.
pub fn read<T: Text>(file: &Path) -> anyhow::Result<T> {
    T::parse(&config::read(file)?).map_err(|expected| anyhow!("{}: {expected}", file.display()))
}

/// What a file that holds one secret contains.
pub fn line(secret: &impl Text) -> String {
    secret.to_text() + "\n"
}

/// Writes a file that must not exist yet. It has its mode from the start, so nobody else can open
/// it in between.
pub fn create(file: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let opened = OpenOptions::new().write(true).create_new(true).mode(mode).open(file);
    match opened.and_then(|mut out| out.write_all(text.as_bytes())) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(exists(file)),
        written => written.with_context(|| format!("cannot write {}", file.display())),
    }
}

/// The error for a `file` that already exists.
pub fn exists(file: &Path) -> anyhow::Error {
    anyhow!(
        "{} exists, and is never overwritten; remove it or choose another place",
        file.display()
    )
}

/// Makes a directory, and any missing above it, that only its owner can enter.
pub fn create_directory(directory: &Path) -> anyhow::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    made.with_context(|| format!("cannot make the directory {}", directory.display()))
}

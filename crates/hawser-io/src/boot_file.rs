//! Small files in memory, which outlast a process but not a boot.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::{env, io};

use rustix::fs::Dir;

const SHARED: &str = "/dev/shm";

/// The kernel's random name for this boot. `None` if `/proc` does not show it.
pub fn boot_id() -> Option<u128> {
    static KNOWN: OnceLock<u128> = OnceLock::new();
    KNOWN.get().copied().or_else(|| {
        let text = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let id = u128::from_str_radix(&text.trim().replace('-', ""), 16).ok()?;
        Some(*KNOWN.get_or_init(|| id))
    })
}

/// Opens this user's file of this name, in systemd's `RuntimeDirectory` or else in `/dev/shm`.
/// With `create` it makes the file if need be, and without it only reads.
pub fn open_boot_file(name: &str, create: bool) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(create).create(create).mode(0o600);
    // Any user can make files there, and hold a lease on them.
    let file = options.custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path(name))?;
    let metadata = file.metadata()?;
    let is_own = metadata.is_file() && (metadata.uid(), metadata.nlink()) == (user(), 1);
    if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

/// Opens the file of this name in `/dev/shm` that all users share, so nothing in it can be trusted.
/// With `write` it makes the file if need be, and without it only reads.
pub fn open_host_file(name: &str, write: bool) -> io::Result<File> {
    let (mut options, path) = (File::options(), PathBuf::from(SHARED).join(name));
    options.read(true).write(write).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    // The kernel refuses `O_CREAT` for another user's file there.
    let file = match options.open(&path) {
        Err(error) if write && error.kind() == io::ErrorKind::NotFound => {
            let file = options.create_new(true).open(path)?;
            file.set_permissions(fs::Permissions::from_mode(0o666))?;
            file
        }
        opened => opened?,
    };
    let is_plain = file.metadata().is_ok_and(|it| it.is_file() && it.nlink() == 1);
    if is_plain { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

/// Opens `/dev/shm` itself, which all users can read, and none can remove or replace.
pub fn open_host_directory() -> io::Result<File> {
    File::open(SHARED)
}

/// Removes this user's file, if there is one.
pub fn remove_boot_file(name: &str) {
    fs::remove_file(path(name)).ok();
}

/// The names of those files, among others that only look like this user's.
pub fn boot_files() -> impl Iterator<Item = String> {
    let suffix = format!("-{}", user());
    names().into_iter().flatten().filter_map(move |it| Some(it.strip_suffix(&suffix)?.into()))
}

fn names() -> io::Result<Vec<String>> {
    /// To close it would end the process's locks on [that directory](open_host_directory).
    static KEPT: Mutex<Option<Dir>> = Mutex::new(None);
    let (directory, mut other) = (directory(), None);
    let mut kept = KEPT.lock().unwrap_or_else(PoisonError::into_inner);
    let entries = match if directory == Path::new(SHARED) { &mut *kept } else { &mut other } {
        Some(open) => open,
        none => none.insert(Dir::new(File::open(directory)?)?),
    };
    entries.rewind();
    Ok(entries.flatten().filter_map(|it| Some(it.file_name().to_str().ok()?.into())).collect())
}

fn path(name: &str) -> PathBuf {
    directory().join(format!("{name}-{}", user()))
}

fn directory() -> PathBuf {
    let given = env::var_os("RUNTIME_DIRECTORY").and_then(|it| env::split_paths(&it).next());
    given.filter(|it| it.is_absolute()).unwrap_or(SHARED.into())
}

fn user() -> u32 {
    // SAFETY: it takes nothing, and cannot fail.
    unsafe { libc::geteuid() }
}

//! Locks on bytes of a file, so that one descriptor can hold thousands of them.
//!
//! Those on single bytes are shared, and belong to the open file. All go when their process ends. The file may be empty.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use libc::{c_int, c_short};

use crate::sys::check;

/// Locks the byte at `offset`, which others may lock too. The file must be open for reading.
pub fn lock_byte(file: &File, offset: i64) -> io::Result<()> {
    control(file, libc::F_OFD_SETLK, libc::F_RDLCK, offset..offset + 1).map(drop)
}

/// Undoes [`lock_byte`].
pub fn unlock_byte(file: &File, offset: i64) -> io::Result<()> {
    control(file, libc::F_OFD_SETLK, libc::F_UNLCK, offset..offset + 1).map(drop)
}

/// Whether any of these bytes is locked through another opening of the file.
pub fn is_locked_by_another(file: &File, bytes: Range<i64>) -> io::Result<bool> {
    // To the kernel, a length of zero means all the rest.
    Ok(!bytes.is_empty()
        && control(file, libc::F_OFD_GETLK, libc::F_WRLCK, bytes)?.l_type
            != libc::F_UNLCK as c_short)
}

/// Locks these bytes for this process alone. No child inherits that, and it ends when the process closes any descriptor
/// of the file. The file must be open for writing.
pub fn lock_for_process(file: &File, bytes: Range<i64>) -> io::Result<()> {
    control(file, libc::F_SETLK, libc::F_WRLCK, bytes).map(drop)
}

/// The same, but others may lock them too. The file must be open for reading, and may be a directory.
pub fn share_for_process(file: &File, bytes: Range<i64>) -> io::Result<()> {
    control(file, libc::F_SETLK, libc::F_RDLCK, bytes).map(drop)
}

/// Undoes either.
pub fn unlock_for_process(file: &File, bytes: Range<i64>) -> io::Result<()> {
    control(file, libc::F_SETLK, libc::F_UNLCK, bytes).map(drop)
}

/// The id of another process that has locked some of these bytes, and all the bytes of that lock.
pub fn holder_of(file: &File, bytes: Range<i64>) -> io::Result<Option<(u32, Range<i64>)>> {
    let lock = control(file, libc::F_GETLK, libc::F_WRLCK, bytes)?;
    let held = lock.l_start..lock.l_start.saturating_add(lock.l_len);
    Ok((lock.l_type != libc::F_UNLCK as c_short).then_some((lock.l_pid.cast_unsigned(), held)))
}

/// The same for all of the file's locks that have an end, this process's too. It is slow, but no shared lock hides another.
pub fn all_holders(file: &File) -> io::Result<Vec<(u32, Range<i64>)>> {
    let (device, inode) = file.metadata().map(|it| (it.dev(), it.ino()))?;
    let name = format!("{:02x}:{:02x}:{inode}", libc::major(device), libc::minor(device));
    let parse = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "POSIX", _, _, process, file, first, last] if file == name => {
            let bytes = first.parse().ok()?..last.parse::<i64>().ok()?.checked_add(1)?;
            Some((process.parse().ok()?, bytes))
        }
        _ => None,
    };
    Ok(fs::read_to_string("/proc/locks")?.lines().filter_map(parse).collect())
}

/// Returns the lock that the kernel answers with.
fn control(file: &File, command: c_int, kind: c_int, bytes: Range<i64>) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: bytes.start,
        l_len: bytes.end - bytes.start,
        l_pid: 0,
    };
    // SAFETY: these commands take a `flock`, and this one outlives the call.
    check(unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) })?;
    Ok(lock)
}

//! Until when each port was in use, during this boot.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use hawser::runtime::clock::entropy;
use hawser_proto::Time;
use rustix::fs::{FallocateFlags, MemfdFlags, OFlags, fallocate, memfd_create};
use rustix::process::geteuid;

use super::QUARANTINE;

const SIZE: usize = 8 << 16;
/// The places of the three lowest ports, which the kernel never hands out, hold the table's own facts.
const ID: u16 = 0;
const MADE_AT: u16 = 1;
/// Until when a process that has left no record may have had any port.
pub const UNKNOWN_UNTIL: u16 = 2;

/// For each port, eight bytes: until when it may be open. The file is in a directory that is kept in memory, so no
/// call waits for a disk, and it is gone after a boot. A user's processes share it, since they may have one server.
pub struct PortTable {
    file: File,
    /// A random number. A process that finds it again knows all that was written to the table since.
    pub id: u64,
    pub made_at: Time,
}

impl PortTable {
    /// Where no such file can be had, the table lasts only as long as the process.
    pub fn open(directory: &Path, now: Time) -> io::Result<Self> {
        let own = |_| io::Result::Ok(memfd_create("hawser-ports", MemfdFlags::CLOEXEC)?.into());
        let mut table = Self { file: shared_file(directory).or_else(own)?, id: 0, made_at: now };
        if table.read(ID)? == 0 {
            table.write(MADE_AT, now.as_nanos())?;
            table.write(
                ID,
                u64::from_ne_bytes(*entropy()?.first_chunk().expect("it is longer")) | 1,
            )?;
        }
        (table.id, table.made_at) = (table.read(ID)?, Time::from_nanos(table.read(MADE_AT)?));
        Ok(table)
    }

    /// The table that all users of the host share. Anybody can write in it, so it may only put ports last.
    pub fn of_host() -> Option<Self> {
        let file = hawser_io::open_host_file("hawser-ports", true).ok()?;
        Some(Self { file, id: 0, made_at: Time::default() })
    }

    pub fn is_free(&self, now: Time, port: u16) -> io::Result<bool> {
        Ok(free_at(self.read(port)?) <= now)
    }

    /// Notes that nothing is known of the time before this table.
    pub fn note_unknown_past(&self) -> io::Result<()> {
        self.set_open_until(UNKNOWN_UNTIL, self.made_at)
    }

    /// Whether it has every port to which a reply may still come.
    pub fn is_complete(&self, now: Time) -> bool {
        self.is_free(now, UNKNOWN_UNTIL).unwrap_or(false)
    }

    /// For each port, in order, the time from which it is free.
    pub fn free_times(&self) -> io::Result<Vec<Time>> {
        let mut bytes = vec![0; SIZE];
        self.file.read_at(&mut bytes, 0)?;
        bytes[..8 * usize::from(UNKNOWN_UNTIL + 1)].fill(0);
        Ok(bytes.as_chunks().0.iter().map(|&entry| free_at(u64::from_ne_bytes(entry))).collect())
    }

    pub fn set_open_until(&self, port: u16, until: Time) -> io::Result<()> {
        self.write(port, until.as_nanos())
    }

    /// Notes that these ports may have been open until then, and shortens no quarantine.
    pub fn suspect(&self, ports: impl IntoIterator<Item = u16>, until: Time) -> io::Result<()> {
        for port in ports {
            if port > UNKNOWN_UNTIL && self.read(port)? < until.as_nanos() {
                self.set_open_until(port, until)?;
            }
        }
        Ok(())
    }

    fn read(&self, port: u16) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.file.read_at(&mut bytes, 8 * u64::from(port)).map(|_| u64::from_ne_bytes(bytes))
    }

    fn write(&self, port: u16, value: u64) -> io::Result<()> {
        self.file.write_all_at(&value.to_ne_bytes(), 8 * u64::from(port))
    }
}

/// Zero stands for a port that was never used.
fn free_at(open_until: u64) -> Time {
    if open_until == 0 {
        Time::default()
    } else {
        Time::from_nanos(open_until.saturating_add(QUARANTINE.as_nanos()))
    }
}

/// Any user can make files in the directory, take a lease on them, and fill it.
fn shared_file(directory: &Path) -> io::Result<File> {
    let (user, network) = (geteuid().as_raw(), fs::metadata("/proc/thread-self/ns/net")?.ino());
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    // A blocking open would wait 45 s for the holder of a lease.
    options.custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32);
    let file = options.open(directory.join(format!("hawser-ports-{user}-{network}")))?;
    let metadata = file.metadata()?;
    if !metadata.is_file() || (metadata.uid(), metadata.nlink()) != (user, 1) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    // So that no later write can fail.
    fallocate(&file, FallocateFlags::empty(), 0, SIZE as u64)?;
    Ok(file)
}

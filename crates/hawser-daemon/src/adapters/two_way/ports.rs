//! The sockets towards a server, whose ports are not used again while a reply may still come.
//!
//! The kernel gives a closed socket's port to any new one. A late reply for the old flow would then reach
//! the new flow's client. A crash closes sockets too, so the table of ports is a file that outlives the process.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{env, io};

use hawser::now;
use hawser_io::{Options, Socket};
use hawser_proto::{Time, TimeDelta};
use rustix::fs::{MemfdFlags, OFlags, memfd_create};
use rustix::process::geteuid;

/// How long a port stays unused after its socket has closed.
const QUARANTINE: TimeDelta = TimeDelta::from_secs(120);
/// An open socket's entry is written this often, in case the process dies.
const RENEW_EVERY: TimeDelta = TimeDelta::from_secs(10);
/// The kernel chooses ports at random. If so many in a row are in quarantine, nearly all are.
const ATTEMPTS: usize = 32;

/// All the entries of a user's processes share this, since they may have one server.
static PORTS: LazyLock<io::Result<PortTable>> = LazyLock::new(PortTable::open);

/// For each port, eight bytes: until when it may be open, on the monotonic clock. The file is in a
/// directory that is kept in memory, so no call waits for a disk, and it is empty after a boot.
struct PortTable(File);

impl PortTable {
    /// Where no such file can be made, the table lasts only as long as the process.
    fn open() -> io::Result<Self> {
        let directory = env::var_os("RUNTIME_DIRECTORY").map_or("/dev/shm".into(), PathBuf::from);
        let own = |_| Ok(memfd_create("hawser-ports", MemfdFlags::CLOEXEC)?.into());
        Self::shared_file(&directory).or_else(own).map(Self)
    }

    fn shared_file(directory: &Path) -> io::Result<File> {
        let (user, network) = (geteuid().as_raw(), fs::metadata("/proc/thread-self/ns/net")?.ino());
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        options.custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(directory.join(format!("hawser-ports-{user}-{network}")))?;
        // Any user can make files there.
        let metadata = file.metadata()?;
        let is_own = metadata.is_file() && (metadata.uid(), metadata.nlink()) == (user, 1);
        if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }

    fn is_free(&self, now: Time, port: u16) -> io::Result<bool> {
        let mut bytes = [0; 8];
        self.0.read_at(&mut bytes, 8 * u64::from(port))?;
        let open_until = u64::from_ne_bytes(bytes);
        Ok(open_until == 0 || now - Time::from_nanos(open_until) >= QUARANTINE)
    }

    fn set_open_until(&self, port: u16, until: Time) -> io::Result<()> {
        self.0.write_all_at(&until.as_nanos().to_ne_bytes(), 8 * u64::from(port))
    }
}

pub(super) struct FlowSocket {
    pub socket: Socket,
    ports: &'static PortTable,
    renew_at: Time,
}

impl FlowSocket {
    pub fn bind(address: SocketAddr, options: &Options) -> io::Result<Self> {
        Self::bind_in(PORTS.as_ref().map_err(io::Error::kind)?, address, options)
    }

    fn bind_in(
        ports: &'static PortTable,
        address: SocketAddr,
        options: &Options,
    ) -> io::Result<Self> {
        for _ in 0..ATTEMPTS {
            let socket = Socket::bind(address, options)?;
            if ports.is_free(now(), socket.local_addr().port())? {
                let mut flow = Self { socket, ports, renew_at: Time::default() };
                return flow.renew(now()).map(|()| flow);
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }

    /// Call it often. Only the first write of an entry can fail, when the directory is full.
    pub fn renew(&mut self, now: Time) -> io::Result<()> {
        if now < self.renew_at {
            return Ok(());
        }
        self.renew_at = now + RENEW_EVERY;
        self.ports.set_open_until(self.socket.local_addr().port(), self.renew_at)
    }
}

impl Drop for FlowSocket {
    fn drop(&mut self) {
        _ = self.ports.set_open_until(self.socket.local_addr().port(), now());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Each table stands for one life of the process.
    #[test]
    fn no_port_is_used_again_soon_even_after_a_restart() {
        let (directory, mut used) = (tempfile::tempdir().unwrap(), HashSet::new());
        for _ in 0..4 {
            let table = PortTable(PortTable::shared_file(directory.path()).unwrap());
            let table = Box::leak(Box::new(table));
            for _ in 0..500 {
                let (address, options) = (([127, 0, 0, 1], 0).into(), Options::default());
                let flow = FlowSocket::bind_in(table, address, &options).unwrap();
                let port = flow.socket.local_addr().port();
                assert!(used.insert(port) && !table.is_free(now() + QUARANTINE, port).unwrap());
                drop(flow);
                assert!(table.is_free(now() + QUARANTINE, port).unwrap());
            }
        }
    }
}

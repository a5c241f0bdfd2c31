//! The sockets towards a server, whose ports are not used again while a reply may still come.
//!
//! The kernel gives a closed socket's port to any new one. A late reply for the old flow would then reach
//! the new flow's client. A crash closes sockets too, so the table of ports is a file that outlives the process.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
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
/// The most ports that a process has open or in quarantine. Linux has 28,232 to choose from by default.
const MOST_HELD: usize = 24_000;

/// How many it has now.
static HELD: AtomicUsize = AtomicUsize::new(0);

/// All the entries of a user's processes share this, since they may have one server.
static PORTS: LazyLock<io::Result<PortTable>> = LazyLock::new(PortTable::open);

/// For each port, eight bytes: until when it may be open, on the monotonic clock. The file is in a
/// directory that is kept in memory, so no call waits for a disk, and it is empty after a boot.
struct PortTable {
    file: File,
    /// When the quarantine ends of each port that was in the file at the start, in order.
    inherited: Vec<Time>,
}

impl PortTable {
    /// Where no such file can be made, the table lasts only as long as the process.
    fn open() -> io::Result<Self> {
        let directory = env::var_os("RUNTIME_DIRECTORY").map_or("/dev/shm".into(), PathBuf::from);
        let own = |_| io::Result::Ok(memfd_create("hawser-ports", MemfdFlags::CLOEXEC)?.into());
        Self::new(Self::shared_file(&directory).or_else(own)?)
    }

    fn new(file: File) -> io::Result<Self> {
        let mut bytes = vec![0; 8 << 16];
        file.read_at(&mut bytes, 0)?;
        let used =
            bytes.as_chunks().0.iter().map(|&it| u64::from_ne_bytes(it)).filter(|&it| it > 0);
        let mut inherited = Vec::from_iter(used.map(|until| Time::from_nanos(until) + QUARANTINE));
        inherited.sort_unstable();
        Ok(Self { file, inherited })
    }

    /// How many ports of earlier processes are still in quarantine.
    fn inherited_count(&self, now: Time) -> usize {
        self.inherited.len() - self.inherited.partition_point(|&end| end <= now)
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
        self.file.read_at(&mut bytes, 8 * u64::from(port))?;
        let open_until = u64::from_ne_bytes(bytes);
        Ok(open_until == 0 || now - Time::from_nanos(open_until) >= QUARANTINE)
    }

    fn set_open_until(&self, port: u16, until: Time) -> io::Result<()> {
        self.file.write_all_at(&until.as_nanos().to_ne_bytes(), 8 * u64::from(port))
    }
}

/// The ports that one entry has open or in quarantine. It gets another only while it has fewer than are
/// left. So a peer with ever new clients gets half of them, and one with few clients always finds some.
pub(super) struct PortShare {
    all: &'static AtomicUsize,
    held: usize,
    /// When each of those in quarantine was closed.
    closed: VecDeque<Time>,
}

impl PortShare {
    pub fn new() -> Self {
        Self { all: &HELD, held: 0, closed: VecDeque::new() }
    }

    /// Counts one more port, if the entry may have it.
    pub fn acquire(&mut self) -> bool {
        self.acquire_beside(PORTS.as_ref().map_or(0, |ports| ports.inherited_count(now())))
    }

    fn acquire_beside(&mut self, inherited: usize) -> bool {
        let is_allowed = self.held + self.all.load(Relaxed) + inherited < MOST_HELD;
        if is_allowed {
            self.held += 1;
            self.all.fetch_add(1, Relaxed);
        }
        is_allowed
    }

    /// Call it often, with the number of its sockets that are open.
    pub fn maintain(&mut self, now: Time, open: usize) {
        self.closed.resize(self.held - open, now);
        while self.closed.pop_front_if(|at| now - *at >= QUARANTINE).is_some() {
            self.held -= 1;
            self.all.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for PortShare {
    fn drop(&mut self) {
        self.all.fetch_sub(self.held, Relaxed);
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

    #[test]
    fn peers_with_ever_new_clients_leave_ports_for_the_others() {
        static ALL: AtomicUsize = AtomicUsize::new(0);
        let share = || PortShare { all: &ALL, held: 0, closed: VecDeque::new() };
        let (mut greedy, start) = ([(); 20].map(|()| share()), now());
        for _ in 0..MOST_HELD {
            greedy.iter_mut().for_each(|share| _ = share.acquire_beside(0));
        }
        let mut modest = share();
        assert!((0..500).all(|_| modest.acquire_beside(0)));
        assert!(!modest.acquire_beside(1_000) && modest.acquire_beside(0));
        for (now, has_ports) in [(start, false), (start + QUARANTINE, true)] {
            greedy.iter_mut().for_each(|share| share.maintain(now, 256));
            assert_eq!(greedy[0].acquire_beside(0), has_ports);
        }
        drop((greedy, modest));
        assert_eq!(ALL.load(Relaxed), 0);
    }

    /// Each table stands for one life of the process.
    #[test]
    fn no_port_is_used_again_soon_even_after_a_restart() {
        let (directory, mut used) = (tempfile::tempdir().unwrap(), HashSet::new());
        for _ in 0..4 {
            let table = PortTable::new(PortTable::shared_file(directory.path()).unwrap()).unwrap();
            assert_eq!(table.inherited_count(now()), used.len());
            assert_eq!(table.inherited_count(now() + QUARANTINE), 0);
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

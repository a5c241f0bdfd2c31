//! The sockets towards a server, whose ports are not used again while a reply may still come.
//!
//! The kernel gives a closed socket's port to any new one. A late reply for the old flow would then reach the new
//! flow's client. A crash or a boot closes sockets too, so what is known of the ports must outlive both.
//!
//! | file | holds |
//! | --- | --- |
//! | [`table`] | in memory: until when each port was in use. It decides whether a port is free |
//! | [`record`] | on the disk: every port that the table holds, and those that are ready for new flows |
//! | [`keeper`] | the thread that makes a port ready, once the record has it |
//! | [`neighbours`] | what endpoints that share no file tell each other |
//! | [`share`] | how many ports one entry may have |
//! | [`stand_ins`] | the ports of a process that finds no record |
//!
//! A process that does not find the table of a record puts all that record's ports into quarantine. One that can neither
//! read nor write a record does so with every port, and so does one that finds none soon after a boot. If it finds none
//! later, it sends to a server on loopback from a [stand-in](Ports::stand_in) address for as long, and to any other
//! from stand-in ports.
//!
//! Endpoints of other users or directories have other tables and records. So each also notes its ports in one table of the
//! whole host, and takes those that rest there only if it finds no others.

mod keeper;
mod neighbours;
mod record;
mod share;
mod stand_ins;
mod table;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::Duration;
use std::{env, io, thread};

use hawser::now;
use hawser::runtime::clock::entropy;
use hawser_io::{Options, Socket};
use hawser_proto::{Time, TimeDelta};
use parking_lot::Mutex;

use self::keeper::Keeper;
use self::neighbours::Neighbours;
pub(super) use self::share::PortShare;
use self::stand_ins::{HEAD_START, StandInPorts};
use self::table::PortTable;
use crate::adapters::source_for;
use crate::diagnosis::Fault;
use crate::log::{Event, Logger};

/// How long a port stays unused after its socket has closed.
const QUARANTINE: TimeDelta = TimeDelta::from_secs(120);
/// An open socket's entry is written this often, in case the process dies.
const RENEW_EVERY: TimeDelta = TimeDelta::from_secs(10);
/// So many ports are kept ready, which is how many new clients can come during one write to the disk. More would
/// put more into quarantine after a boot.
const READY: usize = 1_024;
const TOP_UP_BELOW: usize = READY * 3 / 4;
/// A port that is ready may have gone to another program. If so many in a row have, nearly all have.
const ATTEMPTS: usize = 32;
/// The keeper looks this often for ports that have left their quarantine.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The ports of all an endpoint's flows. Its keeper ends when it is dropped.
pub(crate) struct Ports {
    shared: Arc<Shared>,
    /// When the quarantine ends of each port that was held at the start, in order.
    inherited: Vec<Time>,
    stand_in: IpAddr,
    wake_keeper: SyncSender<()>,
}

struct Shared {
    table: PortTable,
    host_table: Option<PortTable>,
    neighbours: Option<Neighbours>,
    ready: Mutex<VecDeque<u16>>,
    stand_ins: Mutex<StandInPorts>,
}

/// Its port's quarantine begins when it is dropped.
pub(super) struct FlowSocket {
    pub socket: Socket,
    shared: Arc<Shared>,
    renew_at: Time,
}

impl Ports {
    /// It may wait for the disk, so a worker must not call it.
    pub fn open(state_directory: Option<&Path>, logger: Logger) -> io::Result<Self> {
        let memory = env::var_os("RUNTIME_DIRECTORY").map_or("/dev/shm".into(), PathBuf::from);
        let (ports, mut keeper, wakes) =
            Self::with_keeper(&memory, PortTable::of_host(), state_directory, now())?;
        Neighbours::listen(&ports.shared)?;
        thread::Builder::new().name("ports".into()).spawn(move || {
            while wakes.recv_timeout(LOOK_EVERY) != Err(RecvTimeoutError::Disconnected) {
                // After an error no port is made ready, and it is tried again.
                keeper.maintain(now()).ok();
                for message in keeper.alarms.drain(..) {
                    logger.write(
                        None,
                        Event::Alarm { alarm: Fault::PortsNotSaved, path: None, message },
                    );
                }
            }
        })?;
        Ok(ports)
    }

    fn with_keeper(
        memory: &Path,
        host_table: Option<PortTable>,
        state_directory: Option<&Path>,
        now: Time,
    ) -> io::Result<(Self, Keeper, mpsc::Receiver<()>)> {
        let shared = Arc::new(Shared {
            table: PortTable::open(memory, now)?,
            neighbours: host_table.as_ref().and_then(|_| Neighbours::join()),
            host_table,
            ready: Mutex::default(),
            stand_ins: StandInPorts::new().into(),
        });
        let keeper = Keeper::start(shared.clone(), state_directory, now)?;
        let mut inherited = shared.table.free_times()?;
        inherited.retain(|&end| end > now);
        inherited.sort_unstable();
        let (wake_keeper, wakes) = mpsc::sync_channel(1);
        let [a, b, c, ..] = entropy()?;
        let stand_in = [127, 1 + a % 254, b, c].into();
        Ok((Self { shared, inherited, stand_in, wake_keeper }, keeper, wakes))
    }

    /// Whether a reply may come for a flow of which nothing is known.
    pub(super) fn needs_stand_ins(&self, now: Time) -> bool {
        !self.shared.table.is_complete(now)
    }

    /// Call it with each entry's server, before clients come. It may wait for stand-in ports, so a worker must not call it.
    pub(super) fn prepare_for(&self, now: Time, servers: impl Iterator<Item = SocketAddr>) {
        let entries = servers.filter(|&it| !Self::has_spare_addresses(it)).count();
        if self.needs_stand_ins(now) && entries > 0 {
            let mut stand_ins = self.shared.stand_ins.lock();
            stand_ins.share_among(entries);
            if !stand_ins.has_claim() && stand_ins.claim(now) {
                drop(stand_ins);
                thread::sleep(HEAD_START);
            }
        }
    }

    /// Opens a socket that no such reply can reach: at a random address, or else at a stand-in port.
    /// Its entry has `held` sockets so far.
    pub(super) fn stand_in(
        &self,
        server: SocketAddr,
        held: usize,
        options: &Options,
    ) -> io::Result<FlowSocket> {
        if Self::has_spare_addresses(server) {
            return self.bind((self.stand_in, 0).into(), options);
        }
        self.bind_with(source_for(server), options, |now| {
            self.shared.stand_ins.lock().take(now, held)
        })
    }

    /// Only IPv4's loopback has any.
    pub(super) fn has_spare_addresses(server: SocketAddr) -> bool {
        server.is_ipv4() && server.ip().is_loopback()
    }

    /// Gives a port its next spare address, which no reply to its earlier flows can reach. It stays bound throughout.
    pub(super) fn move_on(
        &self,
        mut port: FlowSocket,
        options: &Options,
    ) -> io::Result<FlowSocket> {
        let old = port.socket.local_addr();
        let next = match old.ip().max(self.stand_in) {
            IpAddr::V4(last) => Ipv4Addr::from_bits(last.to_bits().wrapping_add(1)),
            IpAddr::V6(_) => Ipv4Addr::UNSPECIFIED,
        };
        if !next.is_loopback() {
            return Err(io::ErrorKind::AddrNotAvailable.into());
        }
        port.socket = Socket::bind_as_any((next, old.port()).into(), options)?;
        Ok(port)
    }

    /// How many ports of earlier processes are still in quarantine.
    pub(super) fn inherited_count(&self, now: Time) -> usize {
        self.inherited.len() - self.inherited.partition_point(|&end| end <= now)
    }

    /// Opens a socket at the IP address of `address`, on a port that is free.
    pub(super) fn bind(&self, address: SocketAddr, options: &Options) -> io::Result<FlowSocket> {
        self.bind_with(address, options, |now| self.take(now))
    }

    fn bind_with(
        &self,
        mut address: SocketAddr,
        options: &Options,
        take: impl Fn(Time) -> Option<u16>,
    ) -> io::Result<FlowSocket> {
        for _ in 0..ATTEMPTS {
            let now = now();
            address.set_port(take(now).ok_or(io::ErrorKind::AddrInUse)?);
            match Socket::bind_as_any(address, options) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                bound => {
                    return Ok(FlowSocket {
                        socket: bound?,
                        shared: self.shared.clone(),
                        renew_at: now + RENEW_EVERY,
                    });
                }
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }

    /// The port enters the table before the lock is given up, so the keeper always finds it in one of the two.
    fn take(&self, now: Time) -> Option<u16> {
        let (table, mut ready) = (&self.shared.table, self.shared.ready.lock());
        if let Some(host) = &self.shared.host_table {
            let rests = |port: &&u16| !host.is_free(now, **port).unwrap_or(true);
            let resting = ready.iter().take(ATTEMPTS).take_while(rests).count();
            ready.rotate_left(resting);
        }
        // Another process may have taken it meanwhile.
        let port = std::iter::from_fn(|| ready.pop_front())
            .find(|&port| table.is_free(now, port).unwrap_or(false));
        if port.is_some() && ready.len() < TOP_UP_BELOW {
            // It may have been woken already.
            self.wake_keeper.try_send(()).ok();
        }
        let port =
            port.filter(|&port| self.shared.set_open_until(port, now + RENEW_EVERY).is_ok())?;
        drop(ready);
        self.shared.neighbours.iter().for_each(|it| it.tell(&[port]));
        Some(port)
    }
}

impl Shared {
    fn set_open_until(&self, port: u16, until: Time) -> io::Result<()> {
        self.host_table.iter().for_each(|it| _ = it.set_open_until(port, until));
        self.table.set_open_until(port, until)
    }
}

impl FlowSocket {
    /// Call it often.
    pub fn renew(&mut self, now: Time) {
        if now >= self.renew_at {
            self.renew_at = now + RENEW_EVERY;
            self.set_open_until(self.renew_at);
        }
    }

    /// It cannot fail, since the entry has been written before.
    fn set_open_until(&self, until: Time) {
        self.shared.set_open_until(self.socket.local_addr().port(), until).ok();
    }
}

impl Drop for FlowSocket {
    fn drop(&mut self) {
        self.set_open_until(now());
    }
}

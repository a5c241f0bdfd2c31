//! A bounded table of HTTP connections that idle clients cannot fill.
//!
//! A new connection to a full table evicts one that is waiting for its client: the oldest of the
//! client that has the most. So a client that holds many connections only evicts its own.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::net::{Shutdown, shutdown};

/// The most connections in one table. Each has a thread.
const CAPACITY: usize = 16;

/// Who is at the other end of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Client {
    Address(IpAddr),
    User(u32),
}

/// Open connections, oldest first.
#[derive(Clone, Default)]
pub(super) struct Connections(Arc<Mutex<Vec<Entry>>>);

struct Entry {
    client: Client,
    socket: Arc<OwnedFd>,
    /// Its thread is preparing the response. Closing the socket would not end that thread.
    busy: bool,
}

/// One connection, which leaves its table when this is dropped.
pub(super) struct Connection {
    table: Connections,
    socket: Arc<OwnedFd>,
}

impl Connections {
    /// Adds a connection. Returns `None`, and closes it, only if all the others are busy.
    pub fn admit(&self, client: Client, socket: OwnedFd) -> Option<Connection> {
        let mut entries = self.0.lock();
        if entries.len() >= CAPACITY {
            let held = |client| entries.iter().filter(|entry| entry.client == client).count();
            let waiting = (0..entries.len()).filter(|&index| !entries[index].busy);
            let evicted = waiting.min_by_key(|&index| Reverse(held(entries[index].client)))?;
            // This wakes its thread. It fails only if the client has gone already.
            shutdown(&entries.remove(evicted).socket, Shutdown::Both).ok();
        }
        let socket = Arc::new(socket);
        entries.push(Entry { client, socket: socket.clone(), busy: false });
        Some(Connection { table: self.clone(), socket })
    }
}

impl Connection {
    pub fn socket(&self) -> &OwnedFd {
        &self.socket
    }

    /// Runs `work`, during which the connection cannot be evicted. Returns `None` if it has been.
    pub fn while_busy<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        self.set_busy(true)?;
        let result = work();
        self.set_busy(false)?;
        Some(result)
    }

    fn set_busy(&self, busy: bool) -> Option<()> {
        let mut entries = self.table.0.lock();
        entries.iter_mut().find(|entry| Arc::ptr_eq(&entry.socket, &self.socket))?.busy = busy;
        Some(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.0.lock().retain(|entry| !Arc::ptr_eq(&entry.socket, &self.socket));
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_flood_evicts_only_its_own_connections_and_never_a_busy_one() {
        let table = Connections::default();
        let admit = |user| table.admit(Client::User(user), UnixStream::pair().unwrap().0.into());
        let is_open = |connection: &Connection| connection.while_busy(|| ()).is_some();
        let (quiet, busy) = (admit(1).unwrap(), admit(2).unwrap());
        let flood = busy.while_busy(|| Vec::from_iter((0..100).map(|_| admit(2).unwrap())));
        assert!(is_open(&quiet));
        assert_eq!(flood.unwrap().iter().filter(|it| is_open(it)).count(), CAPACITY - 2);
    }
}

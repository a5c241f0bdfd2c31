//! Tells the other endpoints of this network which ports are in use, for those that share no file with this one.
//!
//! Containers on the host's network each have their own `/dev/shm`, but they share abstract sockets. Each endpoint binds one
//! of a few names, and notes what comes there in its table of the host. Anybody can send that, so it too only orders ports.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Weak};
use std::{io, thread};

use hawser::now;
use hawser_proto::{Time, TimeDelta};
use rustix::io::Errno;
use rustix::net::{SendFlags, SocketAddrUnix, sendto};

use super::{LOOK_EVERY, QUARANTINE, RENEW_EVERY, Shared};

/// So many endpoints hear each other.
const PLACES: u32 = 32;

/// A datagram is a list of ports. An empty one asks for all that rest.
pub struct Neighbours {
    socket: UnixDatagram,
    /// One bit for each place that has been heard from.
    heard: AtomicU32,
    /// One of them is new, or has had no room for a datagram.
    is_behind: AtomicBool,
}

impl Neighbours {
    pub fn join() -> Option<Self> {
        let bind = |place| UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name(place))?);
        let (own, socket) = (0..PLACES).find_map(|it| Some((it, bind(it).ok()?)))?;
        socket.set_read_timeout(Some(LOOK_EVERY)).ok()?;
        let joined = Self { socket, heard: (!(1 << own)).into(), is_behind: false.into() };
        joined.tell(&[]);
        Some(joined)
    }

    /// It never blocks.
    pub fn tell(&self, ports: &[u16]) {
        let heard = self.heard.load(Relaxed);
        for place in (0..PLACES).filter(|it| heard & 1 << it != 0) {
            let bytes = Vec::from_iter(ports.iter().flat_map(|it| it.to_be_bytes()));
            let to = SocketAddrUnix::new_abstract_name(name(place).as_bytes());
            match to.and_then(|to| sendto(&self.socket, &bytes, SendFlags::DONTWAIT, &to)) {
                Err(Errno::CONNREFUSED) => _ = self.heard.fetch_and(!(1 << place), Relaxed),
                Err(_) => self.is_behind.store(true, Relaxed),
                Ok(_) => {}
            }
        }
    }

    /// Listens in a thread of its own, for as long as the ports exist.
    pub fn listen(shared: &Arc<Shared>) -> io::Result<()> {
        let (shared, mut buffer) = (Arc::downgrade(shared), vec![0; 2 << 16]);
        let [mut look_at, mut renew_at] = [Time::default(); 2];
        let mut step = move || {
            let shared = Weak::upgrade(&shared)?;
            let own = shared.neighbours.as_ref()?;
            own.receive(&shared, &mut buffer);
            let now = now();
            if now >= look_at && own.heard.load(Relaxed) != 0 {
                look_at = now + TimeDelta::from(LOOK_EVERY);
                if own.is_behind.swap(false, Relaxed) {
                    own.tell_those_held_after(&shared, now);
                } else if now >= renew_at {
                    renew_at = now + RENEW_EVERY / 2;
                    own.tell_those_held_after(&shared, now + QUARANTINE);
                }
            }
            Some(())
        };
        thread::Builder::new()
            .name("neighbours".into())
            .spawn(move || while step().is_some() {})
            .map(drop)
    }

    fn receive(&self, shared: &Shared, buffer: &mut [u8]) {
        let Ok((len, from)) = self.socket.recv_from(buffer) else { return };
        let place = (0..PLACES).find(|&it| from.as_abstract_name() == Some(name(it).as_bytes()));
        let Some(place) = place else { return };
        self.heard.fetch_or(1 << place, Relaxed);
        let ports = || buffer[..len].as_chunks().0.iter().map(|&it| u16::from_be_bytes(it));
        shared.host_table.iter().for_each(|it| _ = it.suspect(ports(), now() + RENEW_EVERY));
        self.is_behind.fetch_or(len == 0, Relaxed);
    }

    fn tell_those_held_after(&self, shared: &Shared, time: Time) {
        let free_times = shared.table.free_times().unwrap_or_default();
        let held =
            Vec::from_iter((0..=u16::MAX).zip(free_times).filter(|it| it.1 > time).map(|it| it.0));
        if !held.is_empty() {
            self.tell(&held);
        }
    }
}

fn name(place: u32) -> String {
    format!("hawser-ports-{place}")
}

//! The sockets of forgotten flows, which stay bound through their quarantine.
//!
//! The table binds only the processes that share it. The kernel binds all, but only while a socket is open.

use std::collections::VecDeque;
use std::os::fd::{AsFd, OwnedFd};

use hawser_io::Socket;
use hawser_proto::{Time, TimeDelta};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use super::QUARANTINE;

/// Each takes a descriptor from the process and a port from the host, so there are few: those of two full entries.
const MOST: usize = 512;
/// None gives way to another sooner. To hold one takes about 20 us, so this bounds a worker's stall when
/// thousands are forgotten at once.
const LEAST_HOLD: TimeDelta = TimeDelta::from_secs(1);

pub struct HeldSockets {
    /// Each with the start of its quarantine, in order.
    sockets: Mutex<VecDeque<(Time, OwnedFd)>>,
    most: usize,
}

impl HeldSockets {
    /// It takes at most an eighth of the process's descriptors.
    pub fn new() -> Self {
        let most = getrlimit(Resource::Nofile).current.map_or(MOST, |it| MOST.min(it as usize / 8));
        Self { sockets: Mutex::default(), most }
    }

    /// No poller may watch the socket any more. If it is not held, the table still has the port.
    pub fn hold(&self, now: Time, socket: &Socket) {
        let mut sockets = self.sockets.lock();
        if sockets.len() >= self.most
            && sockets.pop_front_if(|(start, _)| *start + LEAST_HOLD <= now).is_none()
        {
            return;
        }
        socket.set_discarding(true).ok();
        sockets.extend(socket.as_fd().try_clone_to_owned().map(|it| (now, it)));
    }

    /// Closes those whose quarantine is over. A worker that wants the lock does not wait for that.
    pub fn release(&self, now: Time) {
        let next = || self.sockets.lock().pop_front_if(|(start, _)| *start + QUARANTINE <= now);
        std::iter::from_fn(next).for_each(drop);
    }
}

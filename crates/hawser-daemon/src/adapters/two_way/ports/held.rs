//! The sockets of forgotten flows, which stay bound through their quarantine.
//!
//! The table binds only the processes that share it. The kernel binds all, but only while a socket is open.

use std::collections::VecDeque;
use std::os::fd::{AsFd, OwnedFd};

use hawser_io::Socket;
use hawser_proto::Time;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use super::QUARANTINE;

pub struct HeldSockets {
    /// Each with the end of its quarantine, in order.
    sockets: Mutex<VecDeque<(Time, OwnedFd)>>,
    most: usize,
}

impl HeldSockets {
    /// It takes at most half of the process's descriptors. Beyond that, the oldest is closed early.
    pub fn new() -> Self {
        let most = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize / 2);
        Self { sockets: Mutex::default(), most }
    }

    /// No poller may watch the socket any more. If this fails, the table still has the port.
    pub fn hold(&self, now: Time, socket: &Socket) {
        socket.set_discarding(true).ok();
        let mut sockets = self.sockets.lock();
        if sockets.len() >= self.most {
            sockets.pop_front();
        }
        sockets.extend(socket.as_fd().try_clone_to_owned().map(|it| (now + QUARANTINE, it)));
    }

    /// Closes those whose quarantine is over. A worker that wants the lock does not wait for that.
    pub fn release(&self, now: Time) {
        let next = || self.sockets.lock().pop_front_if(|(end, _)| *end <= now);
        std::iter::from_fn(next).for_each(drop);
    }
}

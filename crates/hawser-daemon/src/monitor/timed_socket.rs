//! A stream socket with a deadline.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use rustix::net::SendFlags;
use rustix::net::sockopt::{Timeout, set_socket_timeout};

/// A socket with one time limit for all its calls, so that a trickle of bytes cannot prolong it.
pub(super) struct TimedSocket<S> {
    socket: S,
    until: Instant,
}

impl<S: AsFd> TimedSocket<S> {
    pub fn new(socket: S, limit: Duration) -> Self {
        Self { socket, until: Instant::now() + limit }
    }

    fn limit(&self, direction: Timeout) -> io::Result<()> {
        let left = self.until.checked_duration_since(Instant::now());
        Ok(set_socket_timeout(&self.socket, direction, Some(left.ok_or(io::ErrorKind::TimedOut)?))?)
    }
}

impl<S: AsFd> Read for TimedSocket<S> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.limit(Timeout::Recv)?;
        Ok(rustix::io::read(&self.socket, bytes)?)
    }
}

impl<S: AsFd> Write for TimedSocket<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.limit(Timeout::Send)?;
        // A C program that links the library may not be ignoring SIGPIPE.
        Ok(rustix::net::send(&self.socket, bytes, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

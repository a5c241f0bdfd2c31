//! How long a connection can have waited for this process.
//!
//! The kernel does not say when a client connected, and a process that was paused finds old connections beside new
//! ones. But none is older than the last time at which the listener's queue was empty.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;

use hawser_proto::Time;
use rustix::event::PollFlags;

use super::lookout::{LOOK_EVERY, Lookout};
use super::{is_quiet, next};

/// Linux's own default. The queue holds one more.
pub const LENGTH: usize = 4_096;

/// It must outlast a reload, since the listener's queue does.
pub struct Backlog {
    /// When the queue was last empty, and when each connection has left it since. Under a flood it is never empty,
    /// but a connection has still entered it only after the one that was a whole queue ahead.
    times: VecDeque<Time>,
    pub lookout: Lookout,
}

impl Backlog {
    /// No connection is from before `started`, though this process may have stood still since.
    pub fn of(listener: &impl AsFd, started: Time) -> Self {
        // It cannot fail for a socket that listens already.
        rustix::net::listen(listener, LENGTH as i32).ok();
        Self { times: [started].into(), lookout: Lookout::new() }
    }

    /// The next connection, and a time before which it was not made.
    pub async fn next<T, F: Future<Output = io::Result<T>>>(
        &mut self,
        listener: &impl AsFd,
        accept: impl Fn() -> F,
    ) -> (T, Time) {
        loop {
            let now = self.lookout.look();
            if is_quiet(listener, PollFlags::IN) {
                self.times.clear();
                self.times.push_back(now);
            }
            if let Ok(accepted) = tokio::time::timeout(LOOK_EVERY, next(&accept)).await {
                let made_after = self.times[0];
                if self.times.len() > LENGTH {
                    self.times.pop_front();
                }
                self.times.push_back(now);
                return (accepted, made_after);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::{UnixListener, UnixStream};

    use hawser::now;

    use super::*;

    /// Otherwise any user could have the operator's commands refused as too old.
    #[test]
    fn a_queue_that_is_never_empty_does_not_make_its_connections_ever_older() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let listener = UnixListener::bind(&path).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (mut backlog, mut made_by) = (Backlog::of(&listener, now()), Vec::new());
        let mut connect = || made_by.push(UnixStream::connect(&path).map(|_| now()).unwrap());
        connect();
        let made_after = Vec::from_iter((0..LENGTH + 10).map(|_| {
            connect();
            runtime.block_on(backlog.next(&listener, || async { listener.accept() })).1
        }));
        assert!(made_after.iter().zip(&made_by).all(|(after, by)| after <= by));
        assert!(made_after[LENGTH + 9] >= made_by[0]);
    }
}

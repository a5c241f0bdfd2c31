//! How long a connection can have waited for this process.
//!
//! The kernel does not say when a client connected, and a process that was paused finds old connections beside new
//! ones. But none is older than the last time at which the listener's queue was empty.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::Duration;

use hawser::now;
use hawser_proto::{Time, TimeDelta};
use rustix::event::PollFlags;

use super::{is_quiet, next};

/// An idle listener is looked at this often, so a connection is taken to be at most so much older than it is.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A client repeats a SYN that has had no answer after this long, and then after at most twice as long each time.
const FIRST_RETRY: TimeDelta = TimeDelta::from_secs(1);
/// A client waits no longer for its answer.
const PATIENCE: TimeDelta = TimeDelta::from_secs(5);
/// Linux's own default. The queue holds one more.
pub const LENGTH: usize = 4_096;

/// It must outlast a reload, since the listener's queue does.
pub struct Backlog {
    /// When the queue was last empty, and when each connection has left it since. Under a flood it is never empty,
    /// but a connection has still entered it only after the one that was a whole queue ahead.
    times: VecDeque<Time>,
    looked_at: Time,
    /// The last time for which this process stood still for so long that a client would repeat its SYN.
    stall: Option<Range<Time>>,
}

impl Backlog {
    /// No connection is from before `started`, though this process may have stood still since.
    pub fn of(listener: &impl AsFd, started: Time) -> Self {
        // It cannot fail for a socket that listens already.
        rustix::net::listen(listener, LENGTH as i32).ok();
        Self { times: [started].into(), looked_at: now(), stall: None }
    }

    /// The start of the last stall, if a client that tried to connect in that could come only now.
    pub fn recent_stall(&self) -> Option<Time> {
        let &Range { start, end } = self.stall.as_ref()?;
        (self.looked_at < end + (end - start + FIRST_RETRY).min(PATIENCE)).then_some(start)
    }

    fn look(&mut self) -> Time {
        let now = now();
        if now - self.looked_at > FIRST_RETRY {
            self.stall = Some(self.looked_at..now);
        }
        self.looked_at = now;
        now
    }

    /// The next connection, and a time before which it was not made.
    pub async fn next<T, F: Future<Output = io::Result<T>>>(
        &mut self,
        listener: &impl AsFd,
        accept: impl Fn() -> F,
    ) -> (T, Time) {
        loop {
            let now = self.look();
            if is_quiet(listener, PollFlags::IN) {
                self.times.clear();
                self.times.push_back(now);
            }
            if let Ok(accepted) = tokio::time::timeout(LOOK_EVERY, next(&accept)).await {
                self.look();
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

//! Regular looks at a socket, which show for how long a connection or a request can have waited for this process.

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use hawser::now;
use hawser_proto::{Time, TimeDelta};
use rustix::event::PollFlags;
use socket2::SockRef;
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};

use super::is_quiet;
use crate::monitor::arrival::Sighting;

/// An idle socket is looked at this often.
pub const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A client repeats a SYN that has had no answer after this long, and then after at most twice as long each time.
const FIRST_RETRY: TimeDelta = TimeDelta::from_secs(1);
/// A client waits no longer for its answer.
const PATIENCE: TimeDelta = TimeDelta::from_secs(5);

pub struct Lookout {
    looked_at: Time,
    /// The last time for which this process stood still for so long that a client would repeat its SYN.
    stall: Option<Range<Time>>,
}

impl Lookout {
    pub fn new() -> Self {
        Self { looked_at: now(), stall: None }
    }

    pub fn look(&mut self) -> Time {
        let now = now();
        if now - self.looked_at > FIRST_RETRY {
            self.stall = Some(self.looked_at..now);
        }
        self.looked_at = now;
        now
    }

    /// Of what the socket has brought last.
    pub fn sight(&mut self, socket: impl AsFd, absent_at: Time) -> Sighting {
        // The clock is read last, so a pause here cannot make it seem older than it is.
        let waited = hawser_io::silent_for(&socket.as_fd()).ok();
        let seen_at = self.look();
        let came_by = seen_at - TimeDelta::from_nanos(waited.map_or(0, |it| it.as_nanos() as u64));
        let ends = [SockRef::from(&socket).local_addr(), SockRef::from(&socket).peer_addr()];
        let [own, client] = ends.map(|it| Some(it.ok()?.as_socket()?.ip()));
        let is_recent =
            |it: &Range<Time>| seen_at < it.end + (it.end - it.start + FIRST_RETRY).min(PATIENCE);
        Sighting {
            absent_at,
            came_by: came_by.max(absent_at),
            seen_at,
            is_exact: waited.is_some() && own == client,
            stall: self.stall.clone().filter(|it| own != client && is_recent(it)),
        }
    }
}

/// Waits for the first bytes of a request that was still `absent_at` this time.
pub async fn await_request<S: AsyncRead + Unpin>(
    reader: &mut BufReader<S>,
    socket: impl Fn(&S) -> BorrowedFd<'_>,
    mut absent_at: Time,
) -> Sighting {
    let mut lookout = Lookout::new();
    while tokio::time::timeout(LOOK_EVERY, reader.fill_buf()).await.is_err() {
        let now = lookout.look();
        if is_quiet(socket(reader.get_ref()), PollFlags::IN) {
            absent_at = now;
        }
    }
    let socket = socket(reader.get_ref());
    let sighting = lookout.sight(socket, absent_at);
    // The last bytes of a client that has left are those of its farewell.
    match is_quiet(socket, PollFlags::RDHUP) {
        true => sighting,
        false => Sighting { came_by: sighting.seen_at, is_exact: false, ..sighting },
    }
}

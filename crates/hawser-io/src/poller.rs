//! Waits until a descriptor is readable or a deadline passes, with sub-millisecond precision.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::ptr;

use crate::{clock, sys};

/// The most descriptors that one wait reports. If more are ready, the kernel reports them
/// round-robin.
const BATCH: usize = 256;
/// How late the kernel may wake a thread, in nanoseconds. The default is 50,000.
const TIMER_SLACK: libc::c_ulong = 1_000;

/// Waits for any of a set of descriptors. One stays ready for as long as it has something to read,
/// and leaves the set when it is closed.
pub struct Poller {
    epoll: OwnedFd,
    events: Vec<libc::epoll_event>,
    last: Scan,
    previous: Scan,
    /// Whether `epoll_pwait2` (Linux 5.11) is available.
    fine: bool,
}

/// What one wait found.
#[derive(Default)]
struct Scan {
    tokens: Vec<u64>,
    /// When the wait began, if `tokens` is known to list every readable descriptor of the set.
    complete_from: Cell<Option<u64>>,
}

impl Poller {
    /// An empty set.
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call returns a new descriptor or an error.
        let epoll = unsafe { sys::own(libc::epoll_create1(libc::EPOLL_CLOEXEC)) }?;
        let events = vec![libc::epoll_event { events: 0, u64: 0 }; BATCH];
        Ok(Self { epoll, events, last: Scan::default(), previous: Scan::default(), fine: true })
    }

    /// Adds `source`, to be reported as `token`.
    pub fn add(&self, source: &impl AsFd, token: u64) -> io::Result<()> {
        // Earlier waits did not look at this descriptor.
        self.last.complete_from.set(None);
        self.previous.complete_from.set(None);
        self.control(libc::EPOLL_CTL_ADD, source.as_fd(), token)
    }

    /// Removes a source that stays open.
    pub fn remove(&self, source: &impl AsFd) -> io::Result<()> {
        self.control(libc::EPOLL_CTL_DEL, source.as_fd(), 0)
    }

    /// Sleeps until something is readable, a signal comes or the clock reaches `until`, and returns
    /// the tokens of what is readable. It tightens the calling thread's timer slack.
    pub fn wait(&mut self, until: Option<u64>) -> io::Result<&[u64]> {
        tighten_timer_slack();
        let began = clock::now();
        let count = match self.fetch(timeout(began, until)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => None,
            result => Some(result?),
        };
        std::mem::swap(&mut self.last, &mut self.previous);
        let Scan { tokens, complete_from } = &mut self.last;
        complete_from.set(count.is_some_and(|count| count < BATCH).then_some(began));
        tokens.clear();
        tokens.extend(self.events[..count.unwrap_or(0)].iter().map(|event| event.u64));
        Ok(tokens)
    }

    /// A time after which everything that is now waiting at `token` arrived. It is known if the wait
    /// before the last one found that descriptor unreadable. `token` must be in the set.
    pub fn empty_at(&self, token: u64) -> Option<u64> {
        self.previous.complete_from.get().filter(|_| !self.previous.tokens.contains(&token))
    }

    fn control(&self, operation: libc::c_int, fd: BorrowedFd<'_>, token: u64) -> io::Result<()> {
        let mut event = libc::epoll_event { events: libc::EPOLLIN as u32, u64: token };
        let (epoll, fd) = (self.epoll.as_raw_fd(), fd.as_raw_fd());
        // SAFETY: `event` is valid for reading.
        sys::check(unsafe { libc::epoll_ctl(epoll, operation, fd, &mut event) }).map(drop)
    }

    fn fetch(&mut self, timeout: Option<libc::timespec>) -> io::Result<usize> {
        let (epoll, events) = (self.epoll.as_raw_fd(), self.events.as_mut_ptr());
        if self.fine {
            let no_mask = ptr::null::<libc::sigset_t>();
            let timeout = timeout.as_ref().map_or(ptr::null(), ptr::from_ref);
            // SAFETY: `events` has room for `BATCH`, and the timeout and mask are valid or null.
            let result = unsafe {
                libc::syscall(
                    libc::SYS_epoll_pwait2,
                    epoll,
                    events,
                    BATCH,
                    timeout,
                    no_mask,
                    0usize,
                )
            };
            match sys::check(result as _) {
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) => {
                    self.fine = false;
                }
                result => return result,
            }
        }
        // `epoll_wait` counts in whole milliseconds, so do the sleeping elsewhere.
        wait_readable([Some(self.epoll.as_fd())], timeout)?;
        // SAFETY: `events` has room for `BATCH`.
        sys::check(unsafe { libc::epoll_wait(epoll, events, BATCH as _, 0) })
    }
}

/// It is readable while any descriptor of the set is, so one poller can be added to another.
impl AsFd for Poller {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

/// A descriptor that any thread can make readable, to end another's wait.
#[derive(Debug)]
pub struct Waker(File);

impl Waker {
    /// Creates one that is not readable yet.
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call returns a new descriptor or an error.
        let fd = unsafe { sys::own(libc::eventfd(0, libc::EFD_NONBLOCK | libc::EFD_CLOEXEC)) }?;
        Ok(Self(fd.into()))
    }

    /// Makes it readable until [`clear`](Self::clear).
    pub fn wake(&self) {
        // This fails only if the counter is at its maximum, and then it is already readable.
        (&self.0).write_all(&1u64.to_ne_bytes()).ok();
    }

    /// Makes it unreadable.
    pub fn clear(&self) {
        // This fails only if it is unreadable already.
        (&self.0).read_exact(&mut [0; 8]).ok();
    }

    /// Sleeps until it is readable, a signal comes or the clock reaches `until`. Returns whether it
    /// is readable.
    pub fn wait(&self, until: Option<u64>) -> bool {
        wait_readable([Some(self.as_fd())], timeout(clock::now(), until)).is_ok_and(|[own]| own)
    }
}

impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Sleeps until one of a few descriptors is readable, a signal comes or the clock reaches `until`. Returns which are
/// readable. It tightens the calling thread's timer slack.
///
/// A [`Poller`] is called back for each datagram that its sockets send or receive. This costs nothing between two waits.
pub fn wait_for<const N: usize>(fds: [Option<BorrowedFd<'_>>; N], until: Option<u64>) -> [bool; N] {
    tighten_timer_slack();
    wait_readable(fds, timeout(clock::now(), until)).unwrap_or([false; N])
}

fn wait_readable<const N: usize>(
    fds: [Option<BorrowedFd<'_>>; N],
    timeout: Option<libc::timespec>,
) -> io::Result<[bool; N]> {
    let mut entries = fds.map(|fd| libc::pollfd {
        fd: fd.map_or(-1, |it| it.as_raw_fd()),
        events: libc::POLLIN,
        revents: 0,
    });
    let timeout = timeout.as_ref().map_or(ptr::null(), ptr::from_ref);
    // SAFETY: there are `N` entries, and the timeout and mask are valid or null.
    sys::check(unsafe { libc::ppoll(entries.as_mut_ptr(), N as _, timeout, ptr::null()) })?;
    Ok(entries.map(|it| it.revents != 0))
}

fn timeout(now: u64, until: Option<u64>) -> Option<libc::timespec> {
    until.map(|until| sys::timespec(until.saturating_sub(now)))
}

fn tighten_timer_slack() {
    thread_local!(static DONE: Cell<bool> = const { Cell::new(false) });
    if !DONE.replace(true) {
        // SAFETY: this option takes one integer. If it fails, timers are only a little coarser.
        unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, TIMER_SLACK) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_descriptor_is_known_to_have_been_empty_only_if_a_wait_saw_that() {
        let mut poller = Poller::new().unwrap();
        let wakers = Vec::from_iter((0..=BATCH).map(|_| Waker::new().unwrap()));
        let wait = |poller: &mut Poller| poller.wait(Some(0)).unwrap().len();
        wait(&mut poller);
        (0..).zip(&wakers).for_each(|(token, waker)| poller.add(waker, token).unwrap());
        let before = clock::now();
        wait(&mut poller);
        assert_eq!(poller.empty_at(0), None, "it was not in the set");

        let arrival = clock::now();
        wakers[0].wake();
        wait(&mut poller);
        assert!((before..=arrival).contains(&poller.empty_at(0).unwrap()));

        wakers.iter().for_each(Waker::wake);
        assert_eq!(wait(&mut poller), BATCH);
        assert_eq!(poller.empty_at(0), None, "it was readable");
        wait(&mut poller);
        let unknown = (0..=BATCH as u64).all(|token| poller.empty_at(token).is_none());
        assert!(unknown, "one was readable, but did not fit in the batch");
    }

    #[test]
    fn a_wait_ends_at_its_time_or_when_woken_on_old_kernels_and_new() {
        for fine in [true, false] {
            let (mut poller, waker) = (Poller::new().unwrap(), Waker::new().unwrap());
            poller.fine = fine;
            poller.add(&waker, 9).unwrap();
            let until = clock::now() + 300_000;
            assert_eq!(poller.wait(Some(until)).unwrap(), []);
            assert!(clock::now() >= until);

            std::thread::scope(|scope| {
                scope.spawn(|| waker.wake());
                assert_eq!(poller.wait(None).unwrap(), [9]);
            });
            assert!(waker.wait(Some(0)));
            waker.clear();
            assert!(!waker.wait(Some(0)));
        }
    }
}

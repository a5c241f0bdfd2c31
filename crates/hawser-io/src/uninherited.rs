//! Sockets and locked files that the child of a `fork` does not keep.
//!
//! A child that does no `exec` has a copy of every descriptor. It would keep a port bound or a file locked for as long as it lives,
//! although it cannot use the endpoint. Linux has no flag against that, so a handler in the child lets go of them.

use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Once;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// One bit for each descriptor, up to the kernel's default limit (`fs.nr_open`). The child may take no lock.
static MARKED: [AtomicU64; (1 << 20) / 64] = [const { AtomicU64::new(0) }; _];

static FORKS: AtomicU64 = AtomicU64::new(0);

/// In the child of a `fork`, its descriptor stays open but is no longer the socket or the file.
#[derive(Debug)]
pub struct Uninherited<T: AsRawFd = socket2::Socket>(T);

impl Uninherited {
    /// Marks `socket`, until it is dropped.
    pub fn new(socket: impl Into<socket2::Socket>) -> Self {
        Self::of(socket.into())
    }
}

impl<T: AsRawFd> Uninherited<T> {
    /// Marks any owner of a descriptor, until it is dropped.
    pub fn of(owner: T) -> Self {
        watch_forks();
        if let Some((word, bit)) = mark_of(owner.as_raw_fd()) {
            word.fetch_or(bit, SeqCst);
        }
        Self(owner)
    }
}

/// A number that is higher in the child of any later `fork`. It takes no system call.
pub fn forks() -> u64 {
    watch_forks();
    FORKS.load(SeqCst)
}

fn watch_forks() {
    static HANDLER: Once = Once::new();
    // SAFETY: the handler makes only system calls. If this fails, a child keeps the sockets.
    HANDLER.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(let_go)) });
}

fn mark_of(descriptor: RawFd) -> Option<(&'static AtomicU64, u64)> {
    Some((MARKED.get(descriptor as usize / 64)?, 1 << (descriptor % 64)))
}

/// The descriptors are replaced and not closed, because the child may still drop their owners.
extern "C" fn let_go() {
    FORKS.fetch_add(1, SeqCst);
    // SAFETY: it takes two integers.
    let dummy = unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) };
    if dummy < 0 {
        return;
    }
    for (first, word) in (0..).step_by(64).zip(&MARKED) {
        let mut bits = word.load(SeqCst);
        while bits != 0 {
            // SAFETY: a marked descriptor belongs to an `Uninherited`, and stays open.
            unsafe { libc::dup3(dummy, first + bits.trailing_zeros() as RawFd, libc::O_CLOEXEC) };
            // The child may close it by number, and use the number again before a `fork` of its own.
            word.fetch_and(bits - 1, SeqCst);
            bits &= bits - 1;
        }
    }
    // SAFETY: nothing else owns it.
    unsafe { libc::close(dummy) };
}

impl<T: AsRawFd> Drop for Uninherited<T> {
    /// This runs before the socket is closed, so a mark is never on somebody else's descriptor.
    fn drop(&mut self) {
        if let Some((word, bit)) = mark_of(self.0.as_raw_fd()) {
            word.fetch_and(!bit, SeqCst);
        }
    }
}

impl<T: AsRawFd> Deref for Uninherited<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl AsRawFd for Uninherited {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

//! Tells the process that started an endpoint from the child of a `fork`.
//!
//! The child has every handle, but none of the threads. It may also have a lock that a thread held at that moment, and
//! it shares its parent's descriptors. So what it drops must wait for nothing, lock nothing and wake nobody.
//! Any other call fails.

use crate::Error;

/// The process in which this was made.
#[derive(Clone, Copy)]
pub(crate) struct Process {
    id: u32,
    forks: u64,
}

impl Process {
    /// Whether the caller is another process, which has this only through a `fork`.
    pub fn is_inherited(self) -> bool {
        self.check().is_err() || self.id != std::process::id()
    }

    /// Fails in such a process. It takes no system call.
    pub fn check(self) -> Result<(), Error> {
        if self.forks == hawser_io::forks() { Ok(()) } else { Err(Error::Inherited) }
    }
}

impl Default for Process {
    fn default() -> Self {
        Self { id: std::process::id(), forks: hawser_io::forks() }
    }
}

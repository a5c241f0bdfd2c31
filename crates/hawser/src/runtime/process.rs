//! Tells the process that started an endpoint from the child of a `fork`.
//!
//! The child has every handle, but none of the threads. It may also have a lock that a thread held at that moment, and
//! it shares its parent's descriptors. So what it drops must wait for nothing, lock nothing and wake nobody.

/// The process in which this was made.
#[derive(Clone, Copy)]
pub(crate) struct Process(u32);

impl Process {
    /// Whether the caller is another process, which has this only through a `fork`.
    pub fn is_inherited(self) -> bool {
        self.0 != std::process::id()
    }
}

impl Default for Process {
    fn default() -> Self {
        Self(std::process::id())
    }
}

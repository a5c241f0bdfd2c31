//! Asks the kernel's routing tables on another thread.
//!
//! Netlink can wait for a lock that a driver holds while it resets a device. A thread that carries packets must not.

use std::thread::{self, JoinHandle};

/// At most one question at a time. Its thread is in the caller's network namespace.
#[derive(Debug)]
pub(crate) struct Question<T>(Option<JoinHandle<T>>);

impl<T> Default for Question<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Send + 'static> Question<T> {
    pub fn is_open(&self) -> bool {
        self.0.is_some()
    }

    /// If no thread can be started there is no answer, and the question may be asked again.
    pub fn ask(&mut self, question: impl FnOnce() -> T + Send + 'static) {
        self.0 = thread::Builder::new().name("netlink".into()).spawn(question).ok();
    }

    pub fn take_answer(&mut self) -> Option<T> {
        self.0.take_if(|thread| thread.is_finished())?.join().ok()
    }
}

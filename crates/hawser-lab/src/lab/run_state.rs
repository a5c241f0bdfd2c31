//! The start and end of a run, shared by all threads of a process.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::ScopedJoinHandle;

use anyhow::Result;

use hawser_sim::time::Nanos;

/// How far a run has got.
#[derive(Debug, Default)]
pub struct RunState {
    /// When the scenario's clock starts, on the host's.
    pub origin: OnceLock<Nanos>,
    /// Every message has its outcome, though the clocks' check may still name some as late.
    pub is_settled: AtomicBool,
    over: AtomicBool,
}

impl RunState {
    /// Whether the threads are to finish.
    pub fn is_over(&self) -> bool {
        self.over.load(Relaxed)
    }

    /// Returns a guard that ends the run when dropped, so that an error never leaves a scope
    /// waiting for its threads.
    pub fn stop_guard(&self) -> StopGuard<'_> {
        StopGuard(self)
    }
}

/// See [`RunState::stop_guard`].
pub struct StopGuard<'a>(&'a RunState);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.over.store(true, Relaxed);
    }
}

/// Waits for threads, and returns what they did.
pub fn join<'scope, T>(
    threads: impl IntoIterator<Item = ScopedJoinHandle<'scope, Result<T>>>,
) -> Result<Vec<T>> {
    let outcome = |thread: ScopedJoinHandle<'scope, _>| {
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    };
    threads.into_iter().map(outcome).collect()
}

/// Distributes `items` round-robin into at most `groups` groups, so that busy neighbours are
/// separated.
pub fn round_robin<T>(items: Vec<T>, groups: usize) -> Vec<Vec<T>> {
    let mut buckets: Vec<_> = (0..groups.min(items.len())).map(|_| Vec::new()).collect();
    items
        .into_iter()
        .enumerate()
        .for_each(|(position, item)| buckets[position % groups].push(item));
    buckets
}

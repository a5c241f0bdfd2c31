//! The two moments that all of a process's threads must hear of: the start and the end.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::ScopedJoinHandle;

use anyhow::Result;

use hawser_sim::time::Nanos;

/// How far a run has got.
#[derive(Debug, Default)]
pub struct Stage {
    /// When the scenario's clock starts, on the host's.
    pub origin: OnceLock<Nanos>,
    over: AtomicBool,
}

impl Stage {
    /// Whether the threads are to finish.
    pub fn is_over(&self) -> bool {
        self.over.load(Relaxed)
    }

    /// Ends the run when dropped, so that no error leaves a scope waiting for its threads.
    pub fn curtain(&self) -> Curtain<'_> {
        Curtain(self)
    }
}

/// See [`Stage::curtain`].
pub struct Curtain<'a>(&'a Stage);

impl Drop for Curtain<'_> {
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

/// Deals `items` out into at most `hands` hands, in turn, so that busy neighbours are parted.
pub fn deal<T>(items: Vec<T>, hands: usize) -> Vec<Vec<T>> {
    let mut dealt: Vec<_> = (0..hands.min(items.len())).map(|_| Vec::new()).collect();
    items.into_iter().enumerate().for_each(|(place, item)| dealt[place % hands].push(item));
    dealt
}

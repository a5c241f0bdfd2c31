//! For how long a test or its children have stood still.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

/// A link is down after 100 ms of silence, and its packets are 20 ms apart.
const LEAST: Duration = Duration::from_millis(80);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Measures the times in which this process does not run, or a child of the calling thread is stopped or waits long
/// for a core or a disk. A test may excuse as much as these can have cost, and no more.
pub struct Standstills(Arc<Mutex<Seen>>);

struct Seen {
    lengths: Vec<Duration>,
    looked_at: Instant,
    is_standing: bool,
    /// For how long some thread has been waiting for a disk.
    blocked: Duration,
    /// The child that the test itself has paused.
    paused: Option<u32>,
    /// How long each thread has waited for a core so far.
    waits: HashMap<String, Duration>,
}

impl Standstills {
    /// It watches until it is dropped.
    pub fn from_now() -> Self {
        let children = fs::canonicalize("/proc/thread-self").unwrap().join("children");
        let seen = Arc::new(Mutex::new(Seen {
            lengths: Vec::new(),
            looked_at: Instant::now(),
            is_standing: false,
            blocked: Duration::ZERO,
            paused: None,
            waits: HashMap::new(),
        }));
        let watched = Arc::downgrade(&seen);
        thread::spawn(move || {
            while let Some(seen) = watched.upgrade() {
                seen.lock().unwrap().look(&children);
                thread::sleep(LOOK_EVERY);
            }
        });
        Self(seen)
    }

    /// From now on, only a stop of this child is no standstill.
    pub fn set_paused(&self, child: Option<u32>) {
        self.0.lock().unwrap().paused = child;
    }

    /// Their time so far, with `recovery` added for each.
    pub fn total(&self, recovery: Duration) -> Duration {
        self.lengths().iter().map(|it| *it + recovery).sum()
    }

    /// The time of each so far.
    pub fn lengths(&self) -> Vec<Duration> {
        // One that has just ended must count.
        let asked_at = Instant::now();
        crate::eventually("it has looked", || self.0.lock().unwrap().looked_at > asked_at);
        self.0.lock().unwrap().lengths.clone()
    }
}

impl Seen {
    /// Short waits do not add up to a standstill.
    fn look(&mut self, children: &Path) {
        let read = |file: &Path| fs::read_to_string(file).unwrap_or_default();
        let now = Instant::now();
        let slept = now - std::mem::replace(&mut self.looked_at, now);
        let (mut longest, mut is_stopped, mut is_blocked) = (slept, false, false);
        for child in read(children).split_whitespace() {
            let threads = fs::read_dir(format!("/proc/{child}/task")).into_iter().flatten();
            for thread in threads.flatten().map(|it| it.path()) {
                let (state, times) = (read(&thread.join("stat")), read(&thread.join("schedstat")));
                is_stopped |= state.contains(") T ") && child.parse().ok() != self.paused;
                is_blocked |= state.contains(") D ");
                let Some(waited) = times.split_whitespace().nth(1) else { continue };
                let waited = Duration::from_nanos(waited.parse().unwrap());
                let before = self.waits.insert(thread.display().to_string(), waited);
                longest = longest.max(waited.saturating_sub(before.unwrap_or(waited)));
            }
        }
        self.blocked = if is_blocked { self.blocked + slept } else { Duration::ZERO };
        let is_standing = is_stopped || longest.max(self.blocked) >= LEAST;
        match (std::mem::replace(&mut self.is_standing, is_standing), is_standing) {
            (false, true) => self.lengths.push(longest.max(self.blocked)),
            (true, true) => *self.lengths.last_mut().unwrap() += longest,
            (_, false) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_stopped_child_counts_for_as_long_as_it_is_stopped() {
        let (began, standstills) = (Instant::now(), Standstills::from_now());
        let mut child = Command::new("sh").args(["-c", "kill -STOP $$"]).spawn().unwrap();
        crate::eventually("it counts", || standstills.total(Duration::ZERO) > LEAST * 4);
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(began.elapsed() > LEAST * 2);
    }
}

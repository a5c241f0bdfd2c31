//! Whether the machine has kept a test or its services waiting.

use std::fs;
use std::path::Path;
use std::sync::Once;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{WaitId, WaitIdOptions, waitid};

/// Well under the 50 ms after which a control packet is overdue.
const LEAST_STALL: Duration = Duration::from_millis(20);

pub struct Stalls {
    waited: Option<Duration>,
    overslept: u32,
}

impl Stalls {
    pub fn from_now() -> Self {
        Self { waited: waited(), overslept: overslept() }
    }

    /// It is false only if the kernel shows that there was none.
    pub fn may_have_come(&self) -> bool {
        self.waited.zip(waited()).is_none_or(|(then, now)| now.abs_diff(then) >= LEAST_STALL)
            || overslept() != self.overslept
            || has_stopped_a_child()
    }
}

/// How often a thread of this process has woken late. That also shows a stop, which the scheduler does not count.
fn overslept() -> u32 {
    static COUNT: AtomicU32 = AtomicU32::new(0);
    static BEGUN: Once = Once::new();
    BEGUN.call_once(|| {
        thread::spawn(|| {
            let mut woke = Instant::now();
            loop {
                thread::sleep(LEAST_STALL / 2);
                let last = std::mem::replace(&mut woke, Instant::now());
                COUNT.fetch_add((woke - last >= 2 * LEAST_STALL).into(), Relaxed);
            }
        });
    });
    COUNT.load(Relaxed)
}

/// Whether a signal has ever stopped one of this thread's children.
fn has_stopped_a_child() -> bool {
    let look = WaitIdOptions::STOPPED
        | WaitIdOptions::CONTINUED
        | WaitIdOptions::NOHANG
        | WaitIdOptions::NOWAIT;
    let children = fs::read_to_string("/proc/thread-self/children").unwrap_or_default();
    let mut pids = children
        .split_whitespace()
        .filter_map(|it| rustix::process::Pid::from_raw(it.parse().ok()?));
    pids.any(|pid| matches!(waitid(WaitId::Pid(pid), look), Ok(Some(_))))
}

/// How long the threads of this process and of this thread's children have waited for a processor, and what a
/// hypervisor has stolen.
fn waited() -> Option<Duration> {
    let word = |file: &Path, index| {
        fs::read_to_string(file).ok()?.split_whitespace().nth(index)?.parse::<u64>().ok()
    };
    let mut waited = Duration::from_millis(10 * word("/proc/stat".as_ref(), 8)?);
    let children = fs::read_to_string("/proc/thread-self/children").ok()?;
    for process in children.split_whitespace().chain(["self"]) {
        for thread in fs::read_dir(format!("/proc/{process}/task")).ok()? {
            waited += Duration::from_nanos(word(&thread.ok()?.path().join("schedstat"), 1)?);
        }
    }
    Some(waited)
}

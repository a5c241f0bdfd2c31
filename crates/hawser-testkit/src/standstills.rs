//! Whether a test or its services have stood still for so long that a link may have gone down.

use std::sync::Once;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

/// A link is down after 100 ms of silence, and its packets are 20 ms apart.
const LEAST: Duration = Duration::from_millis(80);

pub struct Standstills(u32);

impl Standstills {
    pub fn from_now() -> Self {
        Self(overslept())
    }

    /// Short waits for a core do not add up to one. Any stop of a child counts, since its length is not known.
    pub fn has_come(&self) -> bool {
        overslept() != self.0 || has_stopped_a_child()
    }
}

/// How often a thread of this process has woken that late.
fn overslept() -> u32 {
    static COUNT: AtomicU32 = AtomicU32::new(0);
    static BEGUN: Once = Once::new();
    BEGUN.call_once(|| {
        thread::spawn(|| {
            let mut woke = Instant::now();
            loop {
                thread::sleep(LEAST / 16);
                let last = std::mem::replace(&mut woke, Instant::now());
                COUNT.fetch_add((woke - last >= LEAST).into(), Relaxed);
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
    let mut pids = children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?));
    pids.any(|pid| matches!(waitid(WaitId::Pid(pid), look), Ok(Some(_))))
}

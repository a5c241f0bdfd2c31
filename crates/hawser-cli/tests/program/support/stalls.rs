//! Whether the machine has kept a test or its services waiting.

use std::fs;
use std::path::Path;
use std::time::Duration;

/// Well under the 50 ms after which a control packet is overdue.
const LEAST_STALL: Duration = Duration::from_millis(20);

pub struct Stalls(Option<Duration>);

impl Stalls {
    pub fn from_now() -> Self {
        Self(waited())
    }

    /// It is false only if the kernel shows that there was none.
    pub fn may_have_come(&self) -> bool {
        self.0.zip(waited()).is_none_or(|(then, now)| now.abs_diff(then) >= LEAST_STALL)
    }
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

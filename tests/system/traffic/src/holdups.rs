//! Measures when the machine keeps a thread of the program from its core.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Receiver;

use crate::limits::HOLDUP;
use crate::plan::Node;
use crate::sys::{self, MS, now};

/// The unit of `/proc/stat`.
const TICK: u64 = 10 * MS;

/// Watches each process that has `started`. Returns the start of each sample in which one of a node's threads lost more
/// than [`HOLDUP`], on the run queue or to the hypervisor. The kernel adds a wait when it ends, so one stop of one
/// thread is in one sample, however long it is.
pub fn watch(started: Receiver<(Node, u32)>, over: &AtomicBool) -> Vec<(Node, u64)> {
    let (mut holdups, mut processes, mut waits) = (Vec::new(), Vec::new(), HashMap::new());
    let (mut began, mut stolen_before) = (now(), stolen());
    while !over.load(Relaxed) {
        sys::sleep_until(began + 2 * HOLDUP);
        let (ended, stolen) = (now(), stolen());
        processes.extend(started.try_iter().filter(|(node, _)| !matches!(node, Node::Relay(..))));
        processes.retain(|&(node, pid)| {
            let lost = sys::threads(pid).map(|thread| {
                let Some((waited, core)) = wait_and_core(&thread) else { return 0 };
                let [before, after] =
                    [&stolen_before, &stolen].map(|it| it.get(&core).copied().unwrap_or(0));
                waited.saturating_sub(waits.insert(thread, waited).unwrap_or(0))
                    + after.saturating_sub(before)
            });
            let most = lost.max();
            holdups.extend(most.filter(|it| *it > HOLDUP).map(|_| (node, began)));
            most.is_some()
        });
        (began, stolen_before) = (ended, stolen);
    }
    holdups
}

/// How long a thread has been on the run queue in all, and the core on which it last ran.
fn wait_and_core(thread: &Path) -> Option<(u64, usize)> {
    let stat = fs::read_to_string(thread.join("stat")).ok()?;
    let core = stat.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok()?;
    Some((sys::ran_and_waited(thread)?.1, core))
}

/// For each core, all the time that a hypervisor has taken from it.
fn stolen() -> HashMap<usize, u64> {
    let of_core = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        Some((words.next()?.parse().ok()?, words.nth(7)?.parse::<u64>().ok()? * TICK))
    };
    fs::read_to_string("/proc/stat").unwrap_or_default().lines().filter_map(of_core).collect()
}

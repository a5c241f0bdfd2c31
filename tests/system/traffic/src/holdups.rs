//! Measures when the machine keeps a thread of the program from its core.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Receiver;

use crate::limits::HOLDUP;
use crate::plan::Node;
use crate::record::Span;
use crate::sys::{self, MS, now};

/// The unit of `/proc/stat`.
const TICK: u64 = 10 * MS;

/// A sample in which one thread lost more than [`HOLDUP`], on the run queue or to the hypervisor.
#[derive(Clone, Copy)]
pub struct Holdup {
    pub node: Node,
    /// Counts the threads of all processes, in the order in which they were first seen.
    pub thread: usize,
    pub began: u64,
    pub lost: u64,
}

impl Holdup {
    /// It has ended in its sample.
    pub fn span(&self) -> Span {
        let ended = self.began + 2 * HOLDUP;
        (ended.saturating_sub(self.lost), ended)
    }
}

/// Watches each process that has `started`. The kernel adds a wait when it ends, so one stop of one thread is in one
/// sample, however long it is.
pub fn watch(started: Receiver<(Node, u32)>, over: &AtomicBool) -> Vec<Holdup> {
    let (mut holdups, mut processes, mut waits) = (Vec::new(), Vec::new(), HashMap::new());
    let (mut began, mut stolen_before) = (now(), stolen());
    while !over.load(Relaxed) {
        sys::sleep_until(began + 2 * HOLDUP);
        let (ended, stolen) = (now(), stolen());
        processes.extend(started.try_iter().filter(|(node, _)| !matches!(node, Node::Relay(..))));
        processes.retain(|&(node, pid)| {
            let paths = Vec::from_iter(sys::threads(pid));
            for path in &paths {
                let Some((waited, core)) = wait_and_core(path) else { continue };
                let [before, after] =
                    [&stolen_before, &stolen].map(|it| it.get(&core).copied().unwrap_or(0));
                let next = waits.len();
                let (thread, waited_before) = waits.entry(path.clone()).or_insert((next, 0));
                let lost = waited.saturating_sub(*waited_before) + after.saturating_sub(before);
                *waited_before = waited;
                holdups.extend((lost > HOLDUP).then_some(Holdup {
                    node,
                    thread: *thread,
                    began,
                    lost,
                }));
            }
            !paths.is_empty()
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

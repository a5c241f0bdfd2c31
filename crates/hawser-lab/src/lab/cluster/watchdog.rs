//! Notices when a machine does not run its threads: a hypervisor has taken a processor away, or the
//! processor has too much to do.

use std::thread;

use anyhow::Result;
use hawser_io::{Poller, now};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::lab::run_state::{self, RunState};
use crate::lab::stalls::Stalls;
use hawser_sim::time::{MILLI, Nanos};

/// How long each thread sleeps. A stall is measured up to this much too short.
const PERIOD: Nanos = 4 * MILLI;

/// Keeps a sleeping thread on each processor until the run is over, and returns how late they woke
/// within `length` of its start.
pub fn watch(run_state: &RunState, length: Nanos) -> Result<Stalls> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let processors = (0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true));
    let watched = thread::scope(|scope| {
        let threads = processors.map(|cpu| scope.spawn(move || watch_one(cpu, run_state, length)));
        run_state::join(Vec::from_iter(threads))
    })?;
    let mut all = Stalls::default();
    watched.iter().for_each(|stalls| all.merge(stalls));
    Ok(all)
}

fn watch_one(processor: usize, run_state: &RunState, length: Nanos) -> Result<Stalls> {
    let mut only = CpuSet::new();
    only.set(processor)?;
    sched_setaffinity(Pid::from_raw(0), &only)?;
    let (mut timer, mut stalls, mut woke) = (Poller::new()?, Stalls::default(), now());
    while !run_state.is_over() {
        let planned = woke + PERIOD;
        timer.wait(Some(planned))?;
        woke = now();
        if let Some(&origin) = run_state.origin.get()
            && (origin..origin + length).contains(&planned)
        {
            stalls.note(woke.saturating_sub(origin), woke.saturating_sub(planned));
        }
    }
    Ok(stalls)
}

//! Notices when a machine does not run: a hypervisor has taken a processor away, or the kernel keeps it.
//!
//! Its threads have real-time priority. So no load delays them, and an overloaded transport gets no excuse.

use std::thread;

use anyhow::{Context, Result};
use hawser_io::{Poller, now, run_in_real_time};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use super::run_state::{self, RunState};
use super::stalls::Stalls;
use hawser_sim::time::{MILLI, Nanos};

/// How long each thread sleeps. A stall is measured up to this much too short.
const PERIOD: Nanos = MILLI;

/// Looks for the stalls that are longer than a threshold.
#[derive(Clone, Copy, Debug)]
pub struct Watchdog {
    threshold: Nanos,
}

impl Watchdog {
    /// Fails if this process may not have real-time threads.
    pub fn new(threshold: Nanos) -> Result<Self> {
        thread::spawn(run_in_real_time).join().expect("it does not panic").context(
            "--stall-ms needs real-time priority; run as root, or raise `ulimit -r` above 0",
        )?;
        Ok(Self { threshold })
    }

    /// Keeps a sleeping thread on each processor that the lab may use, until the run is over. Returns the
    /// stalls of any of them that began within `length` of its start.
    pub fn watch(self, run_state: &RunState, length: Nanos) -> Result<Stalls> {
        let allowed = sched_getaffinity(Pid::from_raw(0))?;
        let processors = (0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true));
        let watched = thread::scope(|scope| {
            let watch = |cpu| scope.spawn(move || self.watch_one(cpu, run_state, length));
            run_state::join(Vec::from_iter(processors.map(watch)))
        })?;
        let mut all = Stalls::default();
        watched.iter().for_each(|stalls| all.merge(stalls));
        Ok(all)
    }

    fn watch_one(self, processor: usize, run_state: &RunState, length: Nanos) -> Result<Stalls> {
        let mut only = CpuSet::new();
        only.set(processor)?;
        run_in_real_time()?;
        sched_setaffinity(Pid::from_raw(0), &only)?;
        let (mut timer, mut stalls, mut woke) = (Poller::new()?, Stalls::default(), now());
        while !run_state.is_over() {
            let planned = woke + PERIOD;
            timer.wait(Some(planned))?;
            woke = now();
            if let Some(&origin) = run_state.origin.get()
                && origin < woke
                && planned < origin + length
            {
                stalls.note(woke - origin, woke.saturating_sub(planned), self.threshold);
            }
        }
        Ok(stalls)
    }
}

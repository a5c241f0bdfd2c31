//! Keeps the process under test, the attacker and everything else on different cores.
//!
//! In a real network they are on different hosts. On one host, Linux often wakes the receiver of a
//! datagram on the sender's core, where it waits for up to 3 ms.

use std::ops::Range;

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// With fewer cores than this, nothing is pinned.
const MIN_CORES: usize = 8;

/// The usable cores, in a random order so that runs at the same time seldom share one.
pub struct Cores(Vec<usize>);

/// Who runs on a set of cores.
#[derive(Clone, Copy)]
pub enum Party {
    /// It has a second core for its log and its metrics.
    Target,
    Attacker,
    Others,
}

impl Cores {
    pub fn new() -> Result<Self> {
        let allowed = sched_getaffinity(Pid::from_raw(0))?;
        let mut cores =
            Vec::from_iter((0..CpuSet::count()).filter(|&it| allowed.is_set(it) == Ok(true)));
        fastrand::shuffle(&mut cores);
        Ok(Self(cores))
    }

    /// Moves the calling thread to a party's cores. Threads and processes that it starts stay there.
    pub fn pin(&self, party: Party) -> Result<()> {
        let share: Range<usize> = match party {
            _ if self.0.len() < MIN_CORES => return Ok(()),
            Party::Target => 0..2,
            Party::Attacker => 2..3,
            Party::Others => 3..self.0.len(),
        };
        let mut set = CpuSet::new();
        self.0[share].iter().try_for_each(|&core| set.set(core))?;
        Ok(sched_setaffinity(Pid::from_raw(0), &set)?)
    }
}

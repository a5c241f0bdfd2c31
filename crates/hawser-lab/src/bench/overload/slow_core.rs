//! Gives one process of a lab a slow core, so that a few cranes fill it and the rest of the lab has time to spare.
//!
//! A real-time thread takes most of that core, in pieces that are shorter than a turn of a full thread.

use std::fs;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use hawser_io::{Poller, now, run_in_real_time};
use hawser_sim::time::{MILLI, Nanos};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::process::Reading;

/// The length of a piece. Each costs a virtual machine up to 0.1 ms more, so shorter ones make the core's speed uneven.
const PIECE: Nanos = MILLI * 3 / 2;
/// The lab's applications, its proxies and the other two roles need at least so many.
const OTHER_CORES: usize = 3;

/// A core that the lab does not use.
pub struct SlowCore(CpuSet);

/// When the core is slow, on the monotonic clock.
pub struct Spell {
    /// It is slow all this time.
    pub during: Range<Nanos>,
    /// The share of it that the process has then.
    pub share: f64,
    /// It has none at all in these times.
    pub stalls: Vec<Range<Nanos>>,
    /// Its processor time counts from then on.
    pub counted_from: Nanos,
}

impl SlowCore {
    /// Takes a core from the calling thread, and so from all that it starts later.
    pub fn reserve() -> Result<Self> {
        let mut others = sched_getaffinity(Pid::from_raw(0))?;
        let cores =
            Vec::from_iter((0..CpuSet::count()).filter(|&it| others.is_set(it) == Ok(true)));
        ensure!(cores.len() > OTHER_CORES, "this needs {} cores", OTHER_CORES + 1);
        std::thread::spawn(run_in_real_time)
            .join()
            .expect("it does not panic")
            .context("this needs real-time priority; run as root, or raise `ulimit -r` above 0")?;
        let (mut own, last) = (CpuSet::new(), cores[cores.len() - 1]);
        own.set(last)?;
        others.unset(last)?;
        sched_setaffinity(Pid::from_raw(0), &others)?;
        Ok(Self(own))
    }

    /// Moves a process there, and slows it with the calling thread. Returns how much of its share it has used.
    pub fn slow_down(&self, process: Pid, spell: &Spell) -> Result<f64> {
        for task in fs::read_dir(format!("/proc/{process}/task"))? {
            let id = task?.file_name().to_string_lossy().parse()?;
            // A thread may have ended since.
            sched_setaffinity(Pid::from_raw(id), &self.0).ok();
        }
        sched_setaffinity(Pid::from_raw(0), &self.0)?;
        run_in_real_time()?;
        let (mut timer, mut first) = (Poller::new()?, None);
        let period = PIECE as f64 / (1.0 - spell.share);
        for begins in spell.during.clone().step_by(period as usize) {
            while now() < begins {
                timer.wait(Some(begins))?;
            }
            if begins >= spell.counted_from {
                first.get_or_insert_with(|| Reading::of(process).cpu);
            }
            let stall = spell.stalls.iter().find(|it| it.contains(&begins));
            let until = stall.map_or(begins + PIECE, |it| it.end);
            while now() < until {}
        }
        let used = Reading::of(process).cpu.saturating_sub(first.unwrap_or_default());
        Ok(used as f64 / (spell.during.end - spell.counted_from) as f64 / spell.share)
    }
}

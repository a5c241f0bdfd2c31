//! Keeps each busy worker on one core, for as long as that core is free for it.
//!
//! A worker sleeps between its turns. On a host with more threads than cores, the kernel often wakes it on another core,
//! where none of its connections is in the cache. `journal/decisions/pinning.md` has the measurements.
//!
//! A thread of its own decides, because a worker whose core has been taken cannot free itself.

use std::fs::{self, File};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// The workers are looked at this often while one is busy, and otherwise.
const WHILE_BUSY: Duration = Duration::from_millis(20);
const WHILE_QUIET: Duration = Duration::from_millis(400);
/// A worker is pinned once it runs for this share of the time. It is freed at a quarter of that.
const BUSY_FROM: f64 = 0.2;
/// It is freed once it waits for its core for this share of the time, and is pinned only at under a quarter of that.
const CROWDED_FROM: f64 = 0.3;
/// After that it stays free for at least this long.
const FREE_FOR: Duration = Duration::from_millis(400);

/// The thread that pins the workers. It frees them and ends when this is dropped.
pub(super) struct Pinning {
    _stop: mpsc::Sender<()>,
}

struct Worker {
    id: Pid,
    schedstat: File,
    /// The nanoseconds for which it had run and waited at the last look.
    totals: [u64; 2],
    free_until: Instant,
    pin: Option<Pin>,
}

/// A worker's hold on one core.
struct Pin {
    worker: Pid,
    core: CpuSet,
    /// The cores that it was allowed before.
    allowed: CpuSet,
    /// Its name keeps the other workers in this network namespace off the core.
    _claim: UnixDatagram,
}

fn knob(name: &str) -> f64 { std::env::var(name).map_or(CROWDED_FROM, |it| it.parse().unwrap()) }
impl Pinning {
    /// Starts to watch the threads with these ids. It fails on a kernel that keeps no scheduling statistics.
    pub fn start(ids: Vec<Pid>) -> io::Result<Self> {
        let mut workers = ids.into_iter().map(Worker::new).collect::<io::Result<Vec<_>>>()?;
        let (stop, stopped) = mpsc::channel();
        thread::Builder::new().name("pinning".into()).spawn(move || {
            let (mut interval, mut looked_at) = (WHILE_QUIET, Instant::now());
            while stopped.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                let before = std::mem::replace(&mut looked_at, Instant::now());
                let busy = workers.iter_mut().filter_map(|it| it.look([before, looked_at]));
                interval = if busy.filter(|&it| it).count() > 0 { WHILE_BUSY } else { WHILE_QUIET };
            }
        })?;
        Ok(Self { _stop: stop })
    }
}

impl Worker {
    fn new(id: Pid) -> io::Result<Self> {
        let schedstat = File::open(format!("/proc/self/task/{id}/schedstat"))?;
        Ok(Self { id, schedstat, totals: [0; 2], free_until: Instant::now(), pin: None })
    }

    /// Pins or frees it by what it has done between two times. Returns whether it is busy.
    fn look(&mut self, [before, now]: [Instant; 2]) -> Option<bool> {
        let totals = self.read_totals()?;
        let last = std::mem::replace(&mut self.totals, totals);
        let shares = [0, 1].map(|it| Duration::from_nanos(totals[it].saturating_sub(last[it])));
        Some(self.decide(now, shares.map(|it| it.div_duration_f64(now - before))))
    }

    fn decide(&mut self, now: Instant, [ran, waited]: [f64; 2]) -> bool {
        // A wait counts only once it has ended. So a worker that cannot get its core at all looks idle.
        if self.pin.take_if(|_| waited > knob("K_FREE") || ran < BUSY_FROM / 4.0).is_some() {
            self.free_until = now + FREE_FOR / 4;
        }
        let is_busy = ran >= BUSY_FROM;
        if self.pin.is_none() && is_busy && waited < knob("K_PIN") && now >= self.free_until {
            self.pin = self.core().and_then(|core| Pin::new(self.id, core));
        }
        is_busy || self.pin.is_some()
    }

    fn read_totals(&self) -> Option<[u64; 2]> {
        let mut bytes = [0; 64];
        let len = self.schedstat.read_at(&mut bytes, 0).ok()?;
        let mut numbers = str::from_utf8(&bytes[..len]).ok()?.split(' ').flat_map(str::parse);
        Some([numbers.next()?, numbers.next()?])
    }

    /// The core that it last ran on: field 39 of proc_pid_stat(5), of which the name is the second.
    fn core(&self) -> Option<usize> {
        let stat = fs::read_to_string(format!("/proc/self/task/{}/stat", self.id)).ok()?;
        let core = stat.rsplit_once(')')?.1.split_whitespace().nth(36)?;
        core.parse().ok().filter(|&it| it < CpuSet::MAX_CPU)
    }
}

impl Pin {
    fn new(worker: Pid, number: usize) -> Option<Self> {
        let allowed = sched_getaffinity(Some(worker)).ok();
        let allowed = allowed.filter(|it| it.count() > 1 && it.is_set(number))?;
        let name = SocketAddr::from_abstract_name(format!("hawser-core-{number}")).ok()?;
        let (claim, mut core) = (UnixDatagram::bind_addr(&name).ok()?, CpuSet::new());
        core.set(number);
        sched_setaffinity(Some(worker), &core).ok()?;
        Some(Self { worker, core, allowed, _claim: claim })
    }
}

impl Drop for Pin {
    /// Cores that an operator has given the worker meanwhile stay as they are.
    fn drop(&mut self) {
        if sched_getaffinity(Some(self.worker)) == Ok(self.core) {
            _ = sched_setaffinity(Some(self.worker), &self.allowed);
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::thread::gettid;

    use super::*;

    /// This thread as a worker, in a network namespace in which no core is claimed.
    fn this_thread() -> Option<(Worker, CpuSet)> {
        hawser_testkit::isolate();
        let allowed = sched_getaffinity(None).unwrap();
        (allowed.count() > 1).then(|| (Worker::new(gettid()).unwrap(), allowed))
    }

    #[test]
    fn a_busy_worker_keeps_its_core_until_that_is_crowded_or_taken() {
        let Some((mut worker, allowed)) = this_thread() else { return };
        let mut now = Instant::now();
        let mut is_pinned_after = |time, shares| {
            now += time;
            worker.decide(now, shares);
            let cores = sched_getaffinity(None).unwrap();
            assert!(cores == allowed || cores.count() == 1);
            cores != allowed
        };
        let (quiet, busy, crowded, starved) = ([0.1, 0.0], [0.6, 0.01], [0.5, 0.5], [0.0, 0.0]);
        assert!(!is_pinned_after(WHILE_BUSY, quiet) && !is_pinned_after(WHILE_BUSY, crowded));
        for end in [crowded, starved] {
            assert!(is_pinned_after(FREE_FOR, busy) && is_pinned_after(WHILE_BUSY, quiet));
            assert!(!is_pinned_after(WHILE_BUSY, end) && !is_pinned_after(WHILE_BUSY, busy));
        }
    }

    #[test]
    fn a_core_has_one_worker_and_an_operators_choice_stands() {
        let Some((worker, allowed)) = this_thread() else { return };
        let (core, mut others) = (worker.core().unwrap(), allowed);
        let pin = Pin::new(worker.id, core).unwrap();
        sched_setaffinity(None, &allowed).unwrap();
        assert!(Pin::new(worker.id, core).is_none());
        others.unset(core);
        sched_setaffinity(None, &others).unwrap();
        drop(pin);
        assert_eq!(sched_getaffinity(None), Ok(others));
        assert!(Pin::new(worker.id, core).is_none());
    }
}

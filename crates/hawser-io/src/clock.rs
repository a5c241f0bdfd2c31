//! The monotonic clock, and the wall clock's offset from it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;

use crate::arrivals::Reading;
use crate::sys;

/// Nanoseconds on `CLOCK_MONOTONIC`.
pub fn now() -> u64 {
    read(libc::CLOCK_MONOTONIC) as u64
}

/// Nanoseconds in which the calling thread has run on a processor. Unlike [`now`], it takes a system call.
pub fn processor_time() -> u64 {
    read(libc::CLOCK_THREAD_CPUTIME_ID) as u64
}

/// Wall time minus monotonic time, in nanoseconds. Time daemons slew both clocks equally, so it
/// changes only when the wall clock is stepped.
pub fn wall_offset() -> i64 {
    // The thread may be descheduled between two reads, so take the tightest of a few tries.
    let tries = [(); 3].map(|()| bracket(0));
    let tightest = tries.iter().min_by_key(|reading| reading.most_offset - reading.least_offset);
    tightest.map_or(0, |reading| reading.least_offset.midpoint(reading.most_offset))
}

/// The offset from this process's `CLOCK_MONOTONIC` to a time scale that belongs to this boot of this
/// kernel, in nanoseconds. `None` if `/proc` does not show the boot id.
///
/// The scale is the kernel's monotonic clock plus 60 bits of its random boot id. So all processes of
/// one kernel agree on it exactly, and those of two kernels disagree by years. The chance that two
/// kernels agree to within a second is under 2 in 10⁹.
pub fn boot_offset() -> Option<i64> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let boot_id = u128::from_str_radix(&boot_id.trim().replace('-', ""), 16).ok()?;
    // Each half has a few fixed bits, in different places (RFC 9562, section 5.4).
    let origin = ((boot_id >> 64) as u64 ^ boot_id as u64) >> 4;
    Some(origin as i64 - time_namespace_offset().unwrap_or(0))
}

/// How far this process's monotonic clock is ahead of the kernel's. See `time_namespaces(7)`.
fn time_namespace_offset() -> Option<i64> {
    let offsets = fs::read_to_string("/proc/self/timens_offsets").ok()?;
    let mut fields = offsets.strip_prefix("monotonic")?.split_whitespace();
    let mut number = || fields.next()?.parse::<i64>().ok();
    Some(number()? * 1_000_000_000 + number()?)
}

fn read(clock: libc::clockid_t) -> i64 {
    let mut time = sys::timespec(0);
    // SAFETY: `time` is valid for writing. The call cannot fail for the clocks that we use.
    unsafe { libc::clock_gettime(clock, &mut time) };
    sys::nanos(time)
}

/// Reads the wall clock between two readings of the monotonic one.
fn bracket(steps: u64) -> Reading {
    let (before, wall, after) = (now(), read(libc::CLOCK_REALTIME), now());
    Reading {
        now: after,
        least_offset: wall - after as i64,
        most_offset: wall - before as i64,
        steps,
    }
}

/// Reads both clocks, and counts the steps of the wall clock.
///
/// A step shows in the offset, unless a second one undoes it before the next reading, as can happen
/// while the process is stopped. The kernel cancels a timer at every step, which catches that too.
#[derive(Debug)]
pub(crate) struct WallWatch {
    timer: File,
    steps: u64,
    next_look: u64,
}

impl WallWatch {
    /// Asking the timer is a system call, so it is done at most this often. Two steps that cancel
    /// out within this time are noticed that much later.
    const LOOK_EVERY: u64 = 1_000_000;

    pub(crate) fn new() -> io::Result<Self> {
        let flags = libc::TFD_NONBLOCK | libc::TFD_CLOEXEC;
        // SAFETY: the call returns a new descriptor or an error.
        let timer = unsafe { sys::own(libc::timerfd_create(libc::CLOCK_REALTIME, flags)) }?;
        let never = libc::itimerspec {
            it_interval: sys::timespec(0),
            it_value: sys::timespec(i64::MAX as u64),
        };
        let flags = libc::TFD_TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET;
        // SAFETY: `never` is valid for reading, and the old value may be null.
        sys::check(unsafe {
            libc::timerfd_settime(timer.as_raw_fd(), flags, &never, std::ptr::null_mut())
        })?;
        Ok(Self { timer: timer.into(), steps: 0, next_look: 0 })
    }

    pub(crate) fn read(&mut self) -> Reading {
        let mut reading = bracket(self.steps);
        if reading.now >= self.next_look {
            self.next_look = reading.now + Self::LOOK_EVERY;
            let cancelled = |error: io::Error| error.raw_os_error() == Some(libc::ECANCELED);
            self.steps += u64::from(self.timer.read(&mut [0; 8]).is_err_and(cancelled));
            reading.steps = self.steps;
        }
        reading
    }
}

/// The first reading for a new socket, which no thread is watching the clock for yet.
pub(crate) fn first_reading() -> Reading {
    bracket(0)
}

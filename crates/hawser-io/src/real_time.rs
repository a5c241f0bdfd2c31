//! Real-time scheduling, for a thread that measures the machine and not its load.

use std::io;

use crate::sys;

/// Makes the calling thread run before every ordinary one: `SCHED_FIFO`, at the lowest priority.
/// That needs root, `CAP_SYS_NICE` or an `RLIMIT_RTPRIO` above zero.
pub fn run_in_real_time() -> io::Result<()> {
    // The kernel's `sched_param` is this one integer. The C library's may be larger, and musl's call does nothing.
    let priority: libc::c_int = 1;
    // SAFETY: `priority` is valid for reading.
    let result = unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_FIFO, &raw const priority)
    };
    sys::check(result as _).map(drop)
}

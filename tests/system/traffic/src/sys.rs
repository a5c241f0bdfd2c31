//! The few things that the standard library lacks: clocks, timestamps, epoll, cores and signals.

use std::ffi::c_void;
use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub const MS: u64 = 1_000_000;
pub const SIGHUP: i32 = 1;
pub const SIGINT: i32 = 2;
pub const SIGKILL: i32 = 9;
pub const SIGTERM: i32 = 15;
pub const SIGCONT: i32 = 18;
pub const SIGSTOP: i32 = 19;

#[repr(C)]
struct Message {
    name: *mut [u8; 16],
    name_len: u32,
    iov: *mut [usize; 2],
    iov_len: usize,
    control: *mut [u64; 4],
    control_len: usize,
    flags: i32,
    _padding: i32,
    len: u32,
}

#[cfg_attr(target_arch = "x86_64", repr(C, packed))]
#[cfg_attr(not(target_arch = "x86_64"), repr(C))]
#[derive(Clone, Copy)]
struct EpollEvent(u32, u64);

unsafe extern "C" {
    fn clock_gettime(clock: i32, time: *mut [i64; 2]) -> i32;
    fn clock_nanosleep(clock: i32, flags: i32, time: *const [i64; 2], left: *mut c_void) -> i32;
    fn setsockopt(fd: i32, level: i32, name: i32, value: *const i32, len: u32) -> i32;
    fn getsockopt(fd: i32, level: i32, name: i32, value: *mut [u32; 9], len: *mut u32) -> i32;
    fn recvmmsg(
        fd: i32,
        messages: *mut Message,
        count: u32,
        flags: i32,
        timeout: *mut c_void,
    ) -> i32;
    fn sendmsg(fd: i32, message: *const Message, flags: i32) -> isize;
    fn epoll_create1(flags: i32) -> i32;
    fn epoll_ctl(epoll: i32, operation: i32, fd: i32, event: *mut EpollEvent) -> i32;
    fn epoll_wait(epoll: i32, events: *mut EpollEvent, count: i32, timeout: i32) -> i32;
    fn sched_setaffinity(pid: i32, size: usize, mask: *const [u64; 16]) -> i32;
    fn sched_getaffinity(pid: i32, size: usize, mask: *mut [u64; 16]) -> i32;
    fn sched_setscheduler(pid: i32, policy: i32, priority: *const i32) -> i32;
    fn prctl(option: i32, ...) -> i32;
    safe fn mallopt(option: i32, value: i32) -> i32;
    safe fn kill(pid: i32, signal: i32) -> i32;
}

fn clock(id: i32) -> u64 {
    let mut time = [0; 2];
    // SAFETY: `time` has the layout of a `timespec`.
    unsafe { clock_gettime(id, &mut time) };
    time[0] as u64 * 1_000_000_000 + time[1] as u64
}

/// `CLOCK_MONOTONIC`, in nanoseconds.
pub fn now() -> u64 {
    clock(1)
}

/// The wall clock less the monotonic one. Only a step changes it.
pub fn wall_offset() -> u64 {
    let sample = |_| {
        let (before, wall, after) = (now(), clock(0), now());
        (after - before, wall - (before + after) / 2)
    };
    (0..50).map(sample).min().unwrap().1
}

pub fn sleep_until(time: u64) {
    let time = [(time / 1_000_000_000) as i64, (time % 1_000_000_000) as i64];
    // SAFETY: `time` has the layout of a `timespec`, and the last argument may be null.
    while unsafe { clock_nanosleep(1, 1, &time, null_mut()) } != 0 {}
}

pub fn signal(pid: u32, number: i32) {
    kill(pid as i32, number);
}

/// The directory of each thread of a process.
pub fn threads(pid: u32) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(|it| it.path())
}

/// How long such a thread has run, and how long it has waited for a core, in nanoseconds.
pub fn ran_and_waited(thread: &Path) -> Option<(u64, u64)> {
    let text = fs::read_to_string(thread.join("schedstat")).ok()?;
    let mut numbers = text.split(' ').map(|it| it.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

pub fn allowed_cores() -> Vec<usize> {
    let mut mask = [0; 16];
    // SAFETY: `mask` has 128 bytes.
    unsafe { sched_getaffinity(0, 128, &mut mask) };
    (0..1024).filter(|core| mask[core / 64] >> (core % 64) & 1 == 1).collect()
}

pub fn pin(cores: &[usize]) {
    let mut mask = [0; 16];
    cores.iter().for_each(|core| mask[core / 64] |= 1 << (core % 64));
    // SAFETY: `mask` has 128 bytes.
    unsafe { sched_setaffinity(0, 128, &mask) };
}

static OWNS_THE_CORES: AtomicBool = AtomicBool::new(false);

/// Says that no other test runs on these cores. Otherwise real-time threads would starve it.
pub fn own_the_cores() {
    OWNS_THE_CORES.store(true, Relaxed);
}

pub fn owns_the_cores() -> bool {
    OWNS_THE_CORES.load(Relaxed)
}

/// Pins this thread, if the cores are this process's own.
pub fn reserve(cores: &[usize]) {
    if owns_the_cores() {
        pin(cores);
    }
}

/// Gives this thread, and not its children, real-time priority, if the cores are this process's own.
pub fn real_time(priority: i32) {
    const FIFO_RESET_ON_FORK: i32 = 1 | 0x4000_0000;
    const SET_TIMER_SLACK: i32 = 29;
    if !owns_the_cores() {
        return;
    }
    // SAFETY: a `sched_param` is one integer, and this `prctl` takes no pointer.
    unsafe {
        sched_setscheduler(0, FIFO_RESET_ON_FORK, &priority);
        prctl(SET_TIMER_SLACK, 1000u64);
    }
}

/// Gives this thread a heap whose pages have been touched, and keeps it. A fresh page can take long in a virtual machine.
pub fn warm_heap() {
    const TRIM_THRESHOLD: i32 = -1;
    mallopt(TRIM_THRESHOLD, i32::MAX);
    std::hint::black_box((0..24_000).map(|_| vec![1u8; 1000]).collect::<Vec<_>>());
}

pub fn ordinary_time() {
    // SAFETY: a `sched_param` is one integer.
    unsafe { sched_setscheduler(0, 0, &0) };
}

/// A socket that never blocks, with large buffers and the kernel's timestamps.
pub fn bind(address: SocketAddrV4) -> UdpSocket {
    let socket =
        UdpSocket::bind(address).unwrap_or_else(|error| panic!("cannot bind {address}: {error}"));
    socket.set_nonblocking(true).unwrap();
    // SO_SNDBUF and SO_TIMESTAMPNS.
    set_option(&socket, 7, 4 << 20);
    set_option(&socket, 35, 1);
    set_buffer(&socket, BUFFER);
    socket
}

pub const BUFFER: i32 = 16 << 20;

pub fn set_buffer(socket: &UdpSocket, bytes: i32) {
    const SO_RCVBUFFORCE: i32 = 33;
    set_option(socket, SO_RCVBUFFORCE, bytes);
}

fn set_option(socket: &UdpSocket, name: i32, value: i32) {
    // SAFETY: `value` has 4 bytes.
    unsafe { setsockopt(socket.as_raw_fd(), 1, name, &value, 4) };
}

/// How many datagrams the kernel has dropped at this socket.
pub fn overflows(socket: &UdpSocket) -> u64 {
    const SO_MEMINFO: i32 = 55;
    let (mut info, mut len) = ([0; 9], 36);
    // SAFETY: `info` has `len` bytes.
    unsafe { getsockopt(socket.as_raw_fd(), 1, SO_MEMINFO, &mut info, &mut len) };
    info[8].into()
}

/// Sends datagrams of one size with one call. The last may be shorter.
pub fn send_run(socket: &UdpSocket, to: SocketAddrV4, run: &[&[u8]]) {
    const SOL_UDP_AND_SEGMENT: u64 = 17 | 103 << 32;
    let mut name = [0; 16];
    name[..2].copy_from_slice(&2u16.to_ne_bytes());
    name[2..4].copy_from_slice(&to.port().to_be_bytes());
    name[4..8].copy_from_slice(&to.ip().octets());
    let mut iov: Vec<_> = run.iter().map(|bytes| [bytes.as_ptr() as usize, bytes.len()]).collect();
    let mut control = [18, SOL_UDP_AND_SEGMENT, run[0].len() as u64, 0];
    let (iov, iov_len, control_len) =
        (iov.as_mut_ptr(), run.len(), if run.len() > 1 { 24 } else { 0 });
    let message = Message {
        name: &mut name,
        name_len: 16,
        iov,
        iov_len,
        control: &mut control,
        control_len,
        flags: 0,
        _padding: 0,
        len: 0,
    };
    // SAFETY: `message` points to buffers of the stated lengths, which outlive the call.
    if unsafe { sendmsg(socket.as_raw_fd(), &message, 0) } < 0 {
        run.iter().for_each(|bytes| drop(socket.send_to(bytes, to)));
    }
}

const BATCH: usize = 32;
const LARGEST: usize = 1 << 16;

/// Reads many sockets in batches.
pub struct Reader {
    epoll: i32,
    wall_offset: u64,
    bytes: Vec<u8>,
    names: [[u8; 16]; BATCH],
    controls: [[u64; 4]; BATCH],
    lens: [usize; BATCH],
}

impl Reader {
    pub fn new(wall_offset: u64) -> Self {
        // SAFETY: it takes no pointer.
        let epoll = unsafe { epoll_create1(0o2000000) };
        let bytes = vec![1; BATCH * LARGEST];
        Self {
            epoll,
            wall_offset,
            bytes,
            names: [[0; 16]; BATCH],
            controls: [[0; 4]; BATCH],
            lens: [0; BATCH],
        }
    }

    pub fn watch(&self, socket: &UdpSocket, key: usize) {
        // SAFETY: the event has the kernel's layout, and outlives the call.
        unsafe { epoll_ctl(self.epoll, 1, socket.as_raw_fd(), &mut EpollEvent(1, key as u64)) };
    }

    pub fn ready(&self) -> Vec<usize> {
        let mut events = [EpollEvent(0, 0); 512];
        // SAFETY: `events` has room for 512.
        let count = unsafe { epoll_wait(self.epoll, events.as_mut_ptr(), 512, 0) };
        events[..count.max(0) as usize].iter().map(|event| event.1 as usize).collect()
    }

    /// Reads one batch. Returns its size, and whether more may be waiting.
    pub fn read(&mut self, socket: &UdpSocket) -> (usize, bool) {
        let base = self.bytes.as_mut_ptr() as usize;
        let mut iovs: [[usize; 2]; BATCH] = std::array::from_fn(|i| [base + i * LARGEST, LARGEST]);
        let mut messages: [Message; BATCH] = std::array::from_fn(|i| Message {
            name: &raw mut self.names[i],
            name_len: 16,
            iov: &raw mut iovs[i],
            iov_len: 1,
            control: &raw mut self.controls[i],
            control_len: 32,
            flags: 0,
            _padding: 0,
            len: 0,
        });
        // SAFETY: each message points to buffers of its own, of the stated lengths, which outlive the call.
        let count = unsafe {
            recvmmsg(socket.as_raw_fd(), messages.as_mut_ptr(), BATCH as u32, 0, null_mut())
        }
        .max(0) as usize;
        (0..count).for_each(|i| self.lens[i] = messages[i].len as usize);
        (count, count == BATCH)
    }

    /// One datagram of the last batch: when the kernel got it, on the monotonic clock, its source and its bytes.
    pub fn get(&self, i: usize) -> (u64, SocketAddrV4, &[u8]) {
        let (name, [_, _, seconds, nanoseconds]) = (self.names[i], self.controls[i]);
        let from = SocketAddrV4::new(
            Ipv4Addr::new(name[4], name[5], name[6], name[7]),
            u16::from_be_bytes([name[2], name[3]]),
        );
        let at = (seconds * 1_000_000_000 + nanoseconds).saturating_sub(self.wall_offset);
        (at, from, &self.bytes[i * LARGEST..][..self.lens[i]])
    }
}

/// SplitMix64.
#[derive(Clone)]
pub struct Rng(u64);

impl Rng {
    pub fn new(parts: &[u64]) -> Self {
        Self(parts.iter().fold(0, |seed, part| Self(seed ^ part).next()))
    }

    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ z >> 31
    }

    pub fn unit(&mut self) -> f64 {
        (self.next() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// From `low` to `high`, both included.
    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        low + self.next() % (high - low + 1)
    }

    pub fn exponential(&mut self, mean: f64) -> f64 {
        -mean * (1.0 - self.unit()).ln()
    }
}

/// Each step is a bijection, so a change of the length or within any one word always changes the result.
pub fn hash(bytes: &[u8]) -> u64 {
    let step =
        |sum: u64, word: u64| (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    let words = bytes.chunks_exact(8);
    let rest = words.remainder().iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
    step(
        words.fold(bytes.len() as u64, |sum, word| {
            step(sum, u64::from_le_bytes(word.try_into().unwrap()))
        }),
        rest,
    )
}

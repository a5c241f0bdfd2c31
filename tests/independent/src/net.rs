//! The clock, and sockets that tell when each datagram came.

use std::io::IoSliceMut;
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::Duration;

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use nix::time::{ClockId, clock_gettime};

fn nanos(time: TimeSpec) -> u64 {
    Duration::from(time).as_nanos() as u64
}

pub fn now() -> u64 {
    nanos(clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock"))
}

pub fn sleep_until(time: u64) {
    std::thread::sleep(Duration::from_nanos(time.saturating_sub(now())));
}

/// The wall clock less the monotonic one. Being held up between the two readings can only raise it.
fn wall_offset() -> u64 {
    let sample = |_| {
        let monotonic = now();
        nanos(clock_gettime(ClockId::CLOCK_REALTIME).expect("Linux has this clock")) - monotonic
    };
    (0..1000).map(sample).min().expect("there are samples")
}

static WALL_OFFSET: LazyLock<u64> = LazyLock::new(wall_offset);

/// Kernel timestamps are wall time, so a step of that clock spoils a record.
pub fn wall_clock_was_stepped() -> bool {
    wall_offset().abs_diff(*WALL_OFFSET) > 10_000
}

pub const BUFFER: usize = 16 << 20;

pub fn set_buffer(socket: &UdpSocket, bytes: usize) -> nix::Result<()> {
    setsockopt(socket, sockopt::RcvBufForce, &bytes)
        .or_else(|_| setsockopt(socket, sockopt::RcvBuf, &bytes))
}

pub fn bind(address: SocketAddrV4) -> std::io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    set_buffer(&socket, BUFFER)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(&socket, sockopt::RxqOvfl, &1)?;
    Ok(socket)
}

pub struct Datagram<'a> {
    pub bytes: &'a [u8],
    pub from: SocketAddr,
    pub at: u64,
    /// How many the socket had dropped by then.
    pub dropped: u32,
}

/// Reads any number of sockets.
pub struct Reader {
    epoll: Epoll,
    bytes: Vec<u8>,
    control: Vec<u8>,
}

impl Reader {
    pub fn new() -> Self {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).expect("a descriptor is free");
        Self { epoll, bytes: vec![0; 1 << 16], control: nix::cmsg_space!(TimeSpec, u32) }
    }

    pub fn watch(&self, socket: &UdpSocket, key: usize) {
        self.epoll
            .add(socket, EpollEvent::new(EpollFlags::EPOLLIN, key as u64))
            .expect("it is a socket");
    }

    /// The keys of the sockets that have a datagram waiting.
    pub fn ready(&self) -> Vec<usize> {
        let mut events = [EpollEvent::empty(); 256];
        let count = self.epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        events[..count].iter().map(|event| event.data() as usize).collect()
    }

    pub fn read(&mut self, socket: &UdpSocket) -> Option<Datagram<'_>> {
        let mut parts = [IoSliceMut::new(&mut self.bytes)];
        let control = Some(&mut self.control[..]);
        let header =
            recvmsg::<SockaddrIn>(socket.as_raw_fd(), &mut parts, control, MsgFlags::empty())
                .ok()?;
        let (mut at, mut dropped) = (None, 0);
        for control in header.cmsgs().expect("there is room for both") {
            match control {
                ControlMessageOwned::ScmTimestampns(wall) => at = Some(nanos(wall) - *WALL_OFFSET),
                ControlMessageOwned::RxqOvfl(count) => dropped = count,
                _ => {}
            }
        }
        let (len, from) = (header.bytes, SocketAddrV4::from(header.address?).into());
        Some(Datagram {
            bytes: &self.bytes[..len],
            from,
            at: at.expect("timestamps are on"),
            dropped,
        })
    }
}

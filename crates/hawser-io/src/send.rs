//! Sends a batch in one `sendmmsg` call, with UDP segmentation offload (GSO) for each run of
//! datagrams to one address.
//!
//! The network stack's cost depends far more on the number of sends than on the bytes. In a run of
//! sixteen, each datagram costs about a sixth of a single send.

use std::io;
use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::{mem, ptr};

use arrayvec::ArrayVec;

use crate::clock::now;
use crate::socket::{Socket, lock};
use crate::sys::{self, RawAddress};

/// The most runs and datagrams in one call.
const BATCH_RUNS: usize = 64;
const BATCH_DATAGRAMS: usize = 512;
/// The most datagrams and bytes in one GSO run that every kernel accepts.
const RUN_DATAGRAMS: usize = 64;
const RUN_BYTES: usize = 65_000;

impl Socket {
    /// Sends the datagrams in order, and returns how many were dropped because the kernel had no
    /// room or no route for them.
    ///
    /// Consecutive datagrams with the same address and length are sent as one run, which may end
    /// with a shorter one. They need not be contiguous in memory.
    pub fn send<'a>(&self, datagrams: impl IntoIterator<Item = (SocketAddr, &'a [u8])>) -> usize {
        self.send_each_from(datagrams.into_iter().map(|(to, bytes)| (None, to, bytes)))
    }

    /// Like [`send`](Self::send), but stops at the first datagram that is dropped. Returns how many
    /// were sent.
    pub fn send_until_refused<'a>(
        &self,
        datagrams: impl IntoIterator<Item = (SocketAddr, &'a [u8])>,
    ) -> usize {
        let datagrams = datagrams.into_iter().map(|(to, bytes)| (None, to, bytes));
        Batch::new(self, OnRefusal::Stop).send(datagrams).sent
    }

    /// Like [`send`](Self::send), from this one of the host's addresses. It lets a socket that is
    /// bound to `0.0.0.0` answer from the address at which it was reached.
    pub fn send_from<'a>(
        &self,
        source: impl Into<IpAddr>,
        datagrams: impl IntoIterator<Item = (SocketAddr, &'a [u8])>,
    ) -> usize {
        let source = Some(source.into());
        self.send_each_from(datagrams.into_iter().map(|(to, bytes)| (source, to, bytes)))
    }

    /// Like [`send_from`](Self::send_from), with a source for each datagram, or the usual one.
    pub fn send_each_from<'a>(
        &self,
        datagrams: impl IntoIterator<Item = (Option<IpAddr>, SocketAddr, &'a [u8])>,
    ) -> usize {
        Batch::new(self, OnRefusal::GoOn).send(datagrams).dropped
    }
}

/// The arguments of one `sendmmsg` call, on the stack.
struct Batch<'s, 'a> {
    socket: &'s Socket,
    datagrams: ArrayVec<libc::iovec, BATCH_DATAGRAMS>,
    runs: ArrayVec<Run, BATCH_RUNS>,
    on_refusal: OnRefusal,
    counts: SendCounts,
    /// Whether the send buffer was found full, and renewed.
    renewed: bool,
    /// Keeps alive what `datagrams` points to.
    bytes: PhantomData<&'a [u8]>,
}

#[derive(PartialEq)]
enum OnRefusal {
    GoOn,
    Stop,
}

#[derive(Clone, Copy, Default)]
struct SendCounts {
    sent: usize,
    dropped: usize,
}

struct Run {
    from: Option<IpAddr>,
    to: SocketAddr,
    address: RawAddress,
    datagrams: Range<usize>,
    len: usize,
    control: Control,
}

/// A run's control messages. A send gives the kernel either, both or neither.
#[repr(C)]
struct Control {
    segment: Segment,
    source: Source,
}

/// The control message that gives the address to send from.
#[repr(C)]
struct Source {
    header: libc::cmsghdr,
    info: SourceInfo,
}

#[repr(C)]
union SourceInfo {
    v4: libc::in_pktinfo,
    v6: libc::in6_pktinfo,
}

/// The control message that gives the length of a run's datagrams.
#[repr(C)]
struct Segment {
    header: libc::cmsghdr,
    size: u16,
}

impl<'s, 'a> Batch<'s, 'a> {
    fn new(socket: &'s Socket, on_refusal: OnRefusal) -> Self {
        Self {
            socket,
            datagrams: ArrayVec::new(),
            runs: ArrayVec::new(),
            on_refusal,
            counts: SendCounts::default(),
            renewed: false,
            bytes: PhantomData,
        }
    }

    fn send(
        &mut self,
        datagrams: impl IntoIterator<Item = (Option<IpAddr>, SocketAddr, &'a [u8])>,
    ) -> SendCounts {
        let mut unreachable = lock(&self.socket.unreachable);
        for (from, to, bytes) in datagrams {
            if !unreachable.admits(to.ip()) {
                self.counts.dropped += 1;
                continue;
            }
            if self.runs.is_full() || self.datagrams.is_full() {
                self.flush();
            }
            self.push(from, to, bytes);
        }
        self.flush();
        if self.renewed || !unreachable.is_empty() {
            unreachable.refresh(now());
        }
        self.counts
    }

    fn push(&mut self, from: Option<IpAddr>, to: SocketAddr, bytes: &'a [u8]) {
        let (place, len) = (self.datagrams.len(), bytes.len());
        let iov_base = bytes.as_ptr().cast_mut().cast();
        self.datagrams.push(libc::iovec { iov_base, iov_len: len });
        match self.runs.last_mut() {
            Some(run) if run.takes(from, to, len) && self.socket.segments.load(Relaxed) => {
                run.datagrams.end += 1;
                run.len += len;
            }
            _ => self.runs.push(Run {
                from,
                to,
                address: RawAddress::new(to),
                datagrams: place..place + 1,
                len,
                control: Control { source: Source::new(from), segment: Segment::new(len as u16) },
            }),
        }
    }

    fn flush(&mut self) {
        let mut headers: ArrayVec<_, BATCH_RUNS> = ArrayVec::new();
        headers.extend(self.runs.iter().map(|run| self.header(run, run.datagrams.clone())));
        let (mut next, mut counts) = (0, self.counts);
        // The run for which the send buffer was last renewed. Once for each run is enough.
        let mut renewed_at = None;
        while next < headers.len() && self.goes_on(counts) {
            // A call that fails part way does not return its error. The next call starts there and
            // does.
            match self.call(&mut headers[next..]) {
                Ok(runs) => {
                    let sent = self.runs[next..][..runs].iter().map(|run| run.datagrams.len());
                    counts.sent += sent.sum::<usize>();
                    next += runs;
                }
                Err(error)
                    if error.raw_os_error() == Some(libc::EMSGSIZE)
                        && self.socket.allow_fragments() => {}
                // This error is about an earlier datagram, so the run is tried again.
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    self.socket.port_unreachable.store(true, Relaxed);
                }
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock
                        && renewed_at.replace(next) != Some(next)
                        && self.socket.renew_send_buffer() =>
                {
                    self.renewed = true
                }
                Err(error) => {
                    self.send_singly(&self.runs[next], &error, &mut counts);
                    next += 1;
                }
            }
        }
        self.counts = counts;
        self.datagrams.clear();
        self.runs.clear();
    }

    /// Sends a rejected run's datagrams one by one, if the error may have been caused by GSO.
    fn send_singly(&self, run: &Run, error: &io::Error, counts: &mut SendCounts) {
        let code = error.raw_os_error();
        // EIO: the device does not support GSO. The others: this route's MTU needs fragmentation.
        let as_a_run = matches!(code, Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE))
            && run.datagrams.len() > 1;
        if as_a_run && code == Some(libc::EIO) {
            self.socket.segments.store(false, Relaxed);
        } else if as_a_run {
            self.socket.allow_fragments();
        }
        for place in run.datagrams.clone() {
            let send_singly = || self.call(&mut [self.header(run, place..place + 1)]).is_ok();
            if as_a_run && self.goes_on(*counts) && send_singly() {
                counts.sent += 1;
            } else {
                counts.dropped += 1;
            }
        }
    }

    fn goes_on(&self, counts: SendCounts) -> bool {
        self.on_refusal == OnRefusal::GoOn || counts.dropped == 0
    }

    fn header(&self, run: &Run, places: Range<usize>) -> libc::mmsghdr {
        // SAFETY: it is all integers and raw pointers.
        let mut header: libc::msghdr = unsafe { mem::zeroed() };
        header.msg_name = ptr::from_ref(&run.address).cast_mut().cast();
        header.msg_namelen = RawAddress::LEN;
        header.msg_iovlen = places.len() as _;
        let start = if places.len() > 1 { 0 } else { size_of::<Segment>() };
        let end = if run.from.is_some() { size_of::<Control>() } else { size_of::<Segment>() };
        header.msg_control = ptr::from_ref(&run.control).wrapping_byte_add(start).cast_mut().cast();
        header.msg_controllen = (end - start) as _;
        header.msg_iov = self.datagrams[places].as_ptr().cast_mut();
        libc::mmsghdr { msg_hdr: header, msg_len: 0 }
    }

    fn call(&self, headers: &mut [libc::mmsghdr]) -> io::Result<usize> {
        let (headers, count) = (headers.as_mut_ptr(), headers.len() as _);
        self.socket.with_sender(|sender| {
            // SAFETY: the headers come from `header`, so they point into this batch and the bytes
            // that it borrows, all of which the kernel only reads.
            sys::check(unsafe { libc::sendmmsg(sender.as_raw_fd(), headers, count, 0) })
        })
    }
}

impl Run {
    fn takes(&self, from: Option<IpAddr>, to: SocketAddr, len: usize) -> bool {
        let (size, count) = (usize::from(self.control.segment.size), self.datagrams.len());
        let all_full = self.len == size * count;
        all_full
            && (1..=size).contains(&len)
            && count < RUN_DATAGRAMS
            && self.len + len <= RUN_BYTES
            && (self.from, self.to) == (from, to)
    }
}

impl Source {
    fn new(address: Option<IpAddr>) -> Self {
        // SAFETY: it is all integers.
        let mut source: Self = unsafe { mem::zeroed() };
        let Self { header, info } = &mut source;
        let len;
        (header.cmsg_level, header.cmsg_type, len) = match address {
            Some(IpAddr::V4(address)) => {
                info.v4.ipi_spec_dst.s_addr = address.to_bits().to_be();
                (libc::IPPROTO_IP, libc::IP_PKTINFO, size_of::<libc::in_pktinfo>())
            }
            Some(IpAddr::V6(address)) => {
                info.v6.ipi6_addr.s6_addr = address.octets();
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, size_of::<libc::in6_pktinfo>())
            }
            None => return source,
        };
        header.cmsg_len = (mem::offset_of!(Self, info) + len) as _;
        source
    }
}

impl Segment {
    fn new(size: u16) -> Self {
        // SAFETY: it is all integers.
        let mut header: libc::cmsghdr = unsafe { mem::zeroed() };
        header.cmsg_len = (mem::offset_of!(Self, size) + size_of::<u16>()) as _;
        (header.cmsg_level, header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
        Self { header, size }
    }
}

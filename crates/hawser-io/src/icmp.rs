//! Believes an ICMPv6 "packet too big" only if it quotes a datagram that was just sent (RFC 8899, section 4.6.1).
//!
//! The kernel believes any, and then fragments all that goes to that address for ten minutes. So a socket that
//! [verifies](crate::Options::verifies_icmp) them ignores the kernel's path MTU, except towards the destinations that
//! are listed here. IPv4 needs none of this: without the DF bit, its routers fragment by themselves.
//!
//! Somebody on the path can quote too, and fragments cost a thread the time that its other paths need. So a busy thread
//! makes only so many. Beyond that a narrow router is a black hole, which the search for the MTU finds.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, OnceLock};
use std::{io, mem, ptr};

use crate::clock::{now, processor_time};
use crate::socket::{Socket, lock};
use crate::sys::{RawAddress, set_option};

/// The longest UDP payload that passes every IPv6 link.
const ALWAYS_PASSES: usize = 1_280 - 48;
/// So much of a datagram is compared. It reaches past the headers, into encrypted bytes.
const QUOTED: usize = 64;
/// The most datagrams that are remembered. A busy socket forgets some before their answer comes, but causes many answers.
const REMEMBERED: usize = 1 << 14;
/// The low bits of an entry hold the second in which it was made, and the others its fingerprint.
const SECOND_BITS: u64 = (1 << 24) - 1;
/// A quote is believed for this many seconds.
const FRESH_FOR: u64 = 2;
/// A destination is listed for this many seconds, as in the kernel.
const NARROW_FOR: u64 = 600;
/// The most messages that a socket reads in one second.
const MESSAGES_PER_SECOND: u32 = 1_000;
/// The most datagrams that a socket of a busy thread fragments in one second. That is two full paths of 45 Mbit/s.
const FRAGMENTED_PER_SECOND: usize = 10_000;
/// A thread is busy if it runs for this share of the time.
const BUSY: f64 = 0.8;
const SECOND: u64 = 1_000_000_000;
/// How often a call is made while it fails with an error that is about an earlier datagram.
pub(crate) const TRIES: usize = 4;

/// The sockets of one port share it, since the kernel gives a message to any of them.
#[derive(Debug, Default)]
pub(crate) struct NarrowRoutes {
    key: RandomState,
    sent: OnceLock<Box<[AtomicU64]>>,
    narrow: Mutex<HashMap<Ipv6Addr, Listing>>,
    has_any: AtomicBool,
}

#[derive(Debug, Default)]
struct Listing {
    /// The second in which it ends.
    until: u64,
    /// It has needed too many fragments, and gets none while it is listed. Otherwise each probe would seem to pass.
    is_refused: bool,
}

/// Limits the messages that one socket takes in.
///
/// Anyone can send them, and each costs a system call and makes another fail. So a socket that has had too many is
/// deaf to them until the next second. A narrow router is then a black hole, which the search for the MTU finds.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    /// A second, and the messages that were read in it.
    used: Mutex<(u64, u32)>,
    is_deaf: AtomicBool,
    fragments: Mutex<Fragments>,
}

/// Counts the datagrams that one socket fragments.
#[derive(Debug, Default)]
struct Fragments {
    count: usize,
    /// The clock, and the thread's processor time, at the first of them.
    began: (u64, u64),
    refused_until: u64,
}

impl Fragments {
    fn admit(&mut self, now: u64, datagrams: usize, processor_time: impl Fn() -> u64) -> bool {
        if self.count == 0 {
            self.began = (now, processor_time());
        }
        self.count += datagrams;
        if self.count > FRAGMENTED_PER_SECOND {
            let (took, ran) =
                (now.saturating_sub(self.began.0), processor_time().saturating_sub(self.began.1));
            if took < SECOND && ran as f64 >= took as f64 * BUSY {
                self.refused_until = self.began.0 + SECOND;
            }
            self.count = 0;
        }
        now >= self.refused_until
    }
}

impl Socket {
    /// Takes in the messages that wait at one of its kernel sockets. Until then, that is reported as ready.
    pub(crate) fn read_icmp(&self, routes: &NarrowRoutes, socket: &socket2::Socket) {
        let mut quote = [0; QUOTED];
        while let Some((error, to)) = next_error(socket, &mut quote) {
            let second = second();
            if let Some(to) =
                at_risk(to, usize::MAX).filter(|_| error.ee_errno == libc::EMSGSIZE as u32)
            {
                routes.handle_too_big(to, &quote, second);
            }
            let mut used = lock(&self.icmp_allowance.used);
            *used = (second, if used.0 == second { used.1 + 1 } else { 1 });
            if used.1 >= MESSAGES_PER_SECOND {
                self.icmp_allowance.is_deaf.store(true, Relaxed);
                // This also drops those that wait, but not the error of the first.
                set_queueing(socket, false).ok();
                socket.take_error().ok();
                return;
            }
        }
    }

    /// Whether it may fragment so many more datagrams for a narrow destination. If not, that is narrow no longer.
    pub(crate) fn admits_fragments(&self, to: SocketAddr, datagrams: usize) -> bool {
        let is_admitted =
            lock(&self.icmp_allowance.fragments).admit(now(), datagrams, processor_time);
        self.narrow_routes.iter().filter(|_| !is_admitted).for_each(|routes| routes.refuse(to));
        is_admitted
    }

    /// Makes a deaf socket hear messages again, once its second is over.
    #[inline]
    pub(crate) fn renew_icmp_allowance(&self) {
        let Allowance { used, is_deaf, .. } = &self.icmp_allowance;
        if is_deaf.load(Relaxed) && lock(used).0 != second() {
            is_deaf.store(false, Relaxed);
            set_queueing(&self.inner, true).ok();
            self.with_sender(|sender| set_queueing(sender, true)).ok();
        }
    }
}

impl NarrowRoutes {
    /// Makes a socket ignore the kernel's path MTU, and queue its ICMPv6 messages.
    pub fn watch(socket: &socket2::Socket) -> io::Result<()> {
        set_queueing(socket, true)?;
        Self::set_fragmenting(socket, false)
    }

    /// Makes a socket fragment to the kernel's path MTU, or ends that.
    pub fn set_fragmenting(socket: &socket2::Socket, fragmenting: bool) -> io::Result<()> {
        let mode = if fragmenting { libc::IPV6_PMTUDISC_WANT } else { libc::IPV6_PMTUDISC_PROBE };
        set_option(socket, libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, mode)
    }

    #[inline]
    pub fn note_sent(&self, to: SocketAddr, bytes: &[u8]) {
        if let Some(to) = at_risk(to, bytes.len()) {
            let (entry, fingerprint) = self.entry(to, &bytes[..QUOTED]);
            entry.store(fingerprint | second() & SECOND_BITS, Relaxed);
        }
    }

    /// Whether a datagram of this length may need fragments.
    #[inline]
    pub fn is_narrow(&self, to: SocketAddr, len: usize) -> bool {
        let is_listed = |to| {
            lock(&self.narrow).get(&to).is_some_and(|it| !it.is_refused && second() < it.until)
        };
        self.has_any.load(Relaxed) && at_risk(to, len).is_some_and(is_listed)
    }

    fn refuse(&self, to: SocketAddr) {
        if let Some(to) = at_risk(to, usize::MAX) {
            lock(&self.narrow).entry(to).and_modify(|listing| listing.is_refused = true);
        }
    }

    fn handle_too_big(&self, to: Ipv6Addr, quote: &[u8], second: u64) {
        let (entry, fingerprint) = self.entry(to, quote);
        let entry = entry.load(Relaxed);
        if entry & !SECOND_BITS == fingerprint
            && second.wrapping_sub(entry) & SECOND_BITS <= FRESH_FOR
        {
            let mut narrow = lock(&self.narrow);
            if narrow.len() == narrow.capacity() {
                narrow.retain(|_, listing| second < listing.until);
            }
            let listing = narrow.entry(to).or_default();
            listing.is_refused &= second < listing.until;
            listing.until = second + NARROW_FOR;
            self.has_any.store(true, Relaxed);
        }
    }

    fn entry(&self, to: Ipv6Addr, quote: &[u8]) -> (&AtomicU64, u64) {
        let sent = self.sent.get_or_init(|| (0..REMEMBERED).map(|_| AtomicU64::new(0)).collect());
        let hash = self.key.hash_one((to, quote));
        (&sent[hash as usize % REMEMBERED], hash & !SECOND_BITS)
    }
}

/// Whether an ICMPv6 message can cause this error. The next call on its socket then fails with it, whatever that does.
pub(crate) fn may_have_caused(error: &io::Error) -> bool {
    use libc::{EACCES, ECONNREFUSED, EHOSTUNREACH, EMSGSIZE, ENETUNREACH, EPROTO};
    matches!(
        error.raw_os_error(),
        Some(EACCES | ECONNREFUSED | EHOSTUNREACH | EMSGSIZE | ENETUNREACH | EPROTO)
    )
}

/// The destination of a datagram that some IPv6 link may be too narrow for.
#[inline]
fn at_risk(to: SocketAddr, len: usize) -> Option<Ipv6Addr> {
    match to.ip().to_canonical() {
        IpAddr::V6(to) if len > ALWAYS_PASSES => Some(to),
        _ => None,
    }
}

fn set_queueing(socket: &socket2::Socket, queueing: bool) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_IPV6, libc::IPV6_RECVERR, libc::c_int::from(queueing))
}

fn second() -> u64 {
    now() / SECOND
}

/// The next error and its datagram's destination. What it quotes of the payload replaces `quote`.
pub(crate) fn next_error(
    socket: &socket2::Socket,
    quote: &mut [u8],
) -> Option<(libc::sock_extended_err, SocketAddr)> {
    quote.fill(0);
    let (mut address, mut control) = (RawAddress::ZERO, [0u64; 32]);
    let mut buffer = libc::iovec { iov_base: quote.as_mut_ptr().cast(), iov_len: quote.len() };
    // SAFETY: it is all integers and raw pointers.
    let mut header: libc::msghdr = unsafe { mem::zeroed() };
    (header.msg_iov, header.msg_iovlen) = (&mut buffer, 1);
    (header.msg_name, header.msg_namelen) = (ptr::from_mut(&mut address).cast(), RawAddress::LEN);
    (header.msg_control, header.msg_controllen) =
        (control.as_mut_ptr().cast(), size_of_val(&control) as _);
    // SAFETY: the header points to buffers of the lengths that it states.
    if unsafe { libc::recvmsg(socket.as_raw_fd(), &mut header, libc::MSG_ERRQUEUE) } < 0 {
        return None;
    }
    // SAFETY: it is all integers.
    let mut error: libc::sock_extended_err = unsafe { mem::zeroed() };
    // SAFETY: the macros stay within the control buffer, which has room for every message that the socket asks for.
    // The one that is read starts with a `sock_extended_err`.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(&header);
        while !next.is_null() {
            if let (libc::IPPROTO_IP, libc::IP_RECVERR) | (libc::IPPROTO_IPV6, libc::IPV6_RECVERR) =
                ((*next).cmsg_level, (*next).cmsg_type)
            {
                error = libc::CMSG_DATA(next).cast::<libc::sock_extended_err>().read_unaligned();
            }
            next = libc::CMSG_NXTHDR(&header, next);
        }
    }
    Some((error, address.parse()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_datagram_to_that_destination_is_believed() {
        let (to, other): (Ipv6Addr, Ipv6Addr) =
            ("fd00::1".parse().unwrap(), "fd00::2".parse().unwrap());
        let (routes, before, bytes) = (NarrowRoutes::default(), second(), [7; 1_300]);
        routes.note_sent((to, 9).into(), &bytes);
        let sent = (before..=second()).rfind(|it| {
            routes.entry(to, &bytes[..QUOTED]).0.load(Relaxed) & SECOND_BITS == it & SECOND_BITS
        });
        let sent = sent.unwrap();
        routes.handle_too_big(to, &[8; QUOTED], sent);
        routes.handle_too_big(other, &bytes[..QUOTED], sent);
        routes.handle_too_big(to, &bytes[..QUOTED], sent + FRESH_FOR + 1);
        assert!(lock(&routes.narrow).is_empty());
        routes.handle_too_big(to, &bytes[..QUOTED], sent + FRESH_FOR);
        assert!(
            routes.is_narrow((to, 9).into(), 1_300) && !routes.is_narrow((to, 9).into(), 1_200)
        );
    }

    #[test]
    fn only_a_busy_thread_that_fragments_much_refuses() {
        let refuses = |per_second: u64, busy_percent: u64| {
            let mut fragments = Fragments::default();
            let mut times = (0..3 * per_second).map(|step| SECOND + step * SECOND / per_second);
            times.any(|now| !fragments.admit(now, 1, || now * busy_percent / 100))
        };
        assert!(refuses(12_000, 85) && !refuses(9_000, 100) && !refuses(100_000, 75));
    }

    #[test]
    fn a_destination_is_refused_for_as_long_as_its_router_answers() {
        let (routes, to, bytes) = (NarrowRoutes::default(), Ipv6Addr::LOCALHOST, [7; QUOTED]);
        let is_refused_after_a_message = |second| {
            let (entry, fingerprint) = routes.entry(to, &bytes);
            entry.store(fingerprint | second, Relaxed);
            routes.handle_too_big(to, &bytes, second);
            lock(&routes.narrow)[&to].is_refused
        };
        assert!(!is_refused_after_a_message(0));
        routes.refuse((to, 9).into());
        assert_eq!([500, 1_000, 1_600].map(is_refused_after_a_message), [true, true, false]);
    }
}

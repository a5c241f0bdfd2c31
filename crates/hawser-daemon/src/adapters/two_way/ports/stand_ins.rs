//! Ports for a process that knows nothing of its predecessors, and has no spare address.
//!
//! No other flow has them. The host's clock releases them in turn. One process
//! of a network at a time has the claim, and takes only those that were released since it got that. So it needs no
//! file to know that a port has rested.
//!
//! An entry gets another while it has less than an even share of those released, or fewer than are left. So one with
//! ever new clients leaves some for the others, and idle ones hold back half at most.

use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use hawser_proto::{Time, TimeDelta};

use super::QUARANTINE;
use super::keeper::for_flows;
use crate::adapters::kernels_ports::KernelsPorts;

pub const PORTS: Range<u16> = 61_000..65_500;
/// A round takes six minutes: two of requests, two in which the socket stays open, and its quarantine.
const RELEASE_EVERY: TimeDelta = TimeDelta::from_millis(80);
/// A start waits this long after its claim, so that the first clients find ports.
pub const HEAD_START: Duration = Duration::from_nanos(4 * RELEASE_EVERY.as_nanos());
const CLAIM: &str = "hawser-stand-in-ports";

pub struct StandInPorts {
    /// Those that are reserved, or that other flows need, in order.
    barred: Vec<u16>,
    /// The most entries that have shared them.
    entries: usize,
    taken: usize,
    /// With the number of the last release that it has used, or that was not its own.
    claim: Option<(UnixDatagram, u64)>,
    /// A client has found none.
    pub has_run_out: bool,
}

impl StandInPorts {
    pub fn new() -> Self {
        let kernels = KernelsPorts::read();
        let usual = for_flows(&kernels);
        let barred = PORTS.filter(|it| kernels.is_reserved(*it) || usual.binary_search(it).is_ok());
        Self { barred: barred.collect(), entries: 1, taken: 0, claim: None, has_run_out: false }
    }

    pub fn share_among(&mut self, entries: usize) {
        self.entries = self.entries.max(entries);
    }

    /// Gets the claim, unless another process has it. Returns whether this one has.
    pub fn claim(&mut self, now: Time) -> bool {
        let bind = || {
            let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(CLAIM)?)?;
            socket.shutdown(std::net::Shutdown::Read).map(|()| socket)
        };
        // The clock began anew with the boot, so it says nothing of the flows before that.
        let last = release_at(now.max(Time::default() + QUARANTINE));
        self.claim = self.claim.take().or_else(|| Some((bind().ok()?, last)));
        self.has_claim()
    }

    pub fn has_claim(&self) -> bool {
        self.claim.is_some()
    }

    pub fn give_up_claim(&mut self) -> Option<UnixDatagram> {
        self.claim.take().map(|it| it.0)
    }

    /// The next port for an entry that holds so many.
    pub fn take(&mut self, now: Time, held: usize) -> Option<u16> {
        self.claim(now);
        while let Some((_, last)) = self.claim.as_mut().filter(|it| it.1 < release_at(now)) {
            let left = (release_at(now) - *last) as usize;
            if held >= left && held * self.entries >= self.taken + left {
                break;
            }
            *last += 1;
            let port = PORTS.start + (*last % PORTS.len() as u64) as u16;
            if self.barred.binary_search(&port).is_err() {
                self.taken += 1;
                return Some(port);
            }
        }
        self.has_run_out = true;
        None
    }
}

fn release_at(time: Time) -> u64 {
    time.as_nanos() / RELEASE_EVERY.as_nanos()
}

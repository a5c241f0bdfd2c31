//! A socket that answers at millions of addresses.
//!
//! A proxy gives every emulated host an *alias*: an address from a range that the kernel treats as
//! local. One socket, bound to `0.0.0.0`, then receives for all of them and sends from any of them.
//! So one system call serves many links, and the payload never has to be read.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::{Context, Result};
use hawser_io::{Datagram, Inbox, Options, Socket};
use serde::{Deserialize, Serialize};

use super::stats::Meter;
use crate::lab::layout::anywhere;
use crate::lab::usage::Job;
use hawser_sim::time::Nanos;

/// The receive buffer. It holds a busy shared hop's traffic through a stall of over 50 ms.
pub const BUFFER: usize = 64 << 20;
/// Once this many bytes are waiting they are sent, while they are still in the cache.
const FLUSH_BYTES: usize = 256 << 10;
/// The most batches that one turn reads from a socket, so that an overloaded thread still sends.
pub const MOST_READS: usize = 32;

/// A range of aliases, by its first address.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Aliases(pub Ipv4Addr);

impl Aliases {
    /// The length of the range's prefix.
    pub const PREFIX_LEN: u32 = 10;
    /// How many there are.
    pub const COUNT: u32 = 1 << (32 - Self::PREFIX_LEN);

    /// The alias with this number.
    pub fn address(self, number: u32) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.0.to_bits() + number)
    }

    fn number(self, address: Option<IpAddr>) -> Option<u32> {
        let IpAddr::V4(address) = address? else { return None };
        address.to_bits().checked_sub(self.0.to_bits()).filter(|&number| number < Self::COUNT)
    }
}

/// The socket, and what waits to leave it.
pub struct Port {
    socket: Socket,
    aliases: Aliases,
    /// The job of the processes that send to it.
    facing: Job,
    bytes: Vec<u8>,
    departures: Vec<Departure>,
}

struct Departure {
    due: Nanos,
    alias: u32,
    to: SocketAddr,
    position: Range<usize>,
}

impl Port {
    /// Opens one at any free port number.
    pub fn open(aliases: Aliases, facing: Job) -> Result<Self> {
        let options = Options { destinations: true, buffer: BUFFER, ..Options::default() };
        let socket =
            Socket::bind(anywhere(0), &options).context("the proxy cannot open a socket")?;
        Ok(Self { socket, aliases, facing, bytes: Vec::new(), departures: Vec::new() })
    }

    /// Its port number.
    pub fn number(&self) -> u16 {
        self.socket.local_addr().port()
    }

    /// Hands `take` each datagram that is waiting, with the number of the alias that it was sent to.
    pub fn receive(
        &mut self,
        inbox: &mut Inbox,
        meter: &mut Meter,
        mut take: impl FnMut(u32, Datagram<'_>),
    ) -> Result<()> {
        for _ in 0..MOST_READS {
            self.socket.recv(inbox)?;
            meter.received(self.facing, inbox);
            for datagram in inbox.iter() {
                self.aliases.number(datagram.to).into_iter().for_each(|to| take(to, datagram));
            }
            if inbox.is_drained() {
                break;
            }
        }
        Ok(())
    }

    /// Queues a datagram, which is to come from the alias with the number `alias`.
    pub fn push(&mut self, due: Nanos, alias: u32, to: SocketAddr, datagram: &[u8]) {
        let position = self.bytes.len()..self.bytes.len() + datagram.len();
        self.bytes.extend_from_slice(datagram);
        self.departures.push(Departure { due, alias, to, position });
    }

    /// Sends what is queued, if that is much.
    pub fn flush_if_full(&mut self, meter: &mut Meter) {
        if self.bytes.len() >= FLUSH_BYTES {
            self.flush(meter);
        }
    }

    /// Sends what is queued. Consecutive datagrams between the same addresses leave as a GSO run.
    pub fn flush(&mut self, meter: &mut Meter) {
        if self.departures.is_empty() {
            return;
        }
        let datagrams = self.departures.iter().map(|Departure { alias, to, position, .. }| {
            (Some(self.aliases.address(*alias).into()), *to, &self.bytes[position.clone()])
        });
        meter.stats.drops += self.socket.send_each_from(datagrams) as u64;
        meter.left(hawser_io::now(), self.departures.drain(..).map(|departure| departure.due));
        self.bytes.clear();
    }
}

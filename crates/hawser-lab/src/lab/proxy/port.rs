//! A socket that answers at millions of addresses.
//!
//! A proxy gives every emulated host an *alias*: an address from a range that the kernel treats as
//! local. One socket, bound to `0.0.0.0`, then receives for all of them and sends from any of them.
//! So one system call serves many links, and the payload never has to be read.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use hawser_io::{Datagram, Inbox, Options, Socket};
use serde::{Deserialize, Serialize};

use super::stats::Meter;
use crate::lab::sockets::{BUFFER, MOST_READS, anywhere};
use crate::lab::usage::Job;
use hawser_sim::time::Nanos;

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

/// See the module.
pub struct Port {
    socket: Socket,
    aliases: Aliases,
    /// The job of the processes that send to it.
    facing: Job,
    /// When the datagrams that are being sent were due.
    dues: Vec<Nanos>,
}

/// A datagram whose time has come.
pub struct Departure<'a> {
    /// That time.
    pub due: Nanos,
    /// The number of the alias that it is to come from.
    pub alias: u32,
    /// Its destination.
    pub to: SocketAddr,
    /// Its payload.
    pub bytes: &'a [u8],
}

impl Port {
    /// Opens one at any free port number.
    pub fn open(aliases: Aliases, facing: Job) -> Result<Self> {
        let options = Options { destinations: true, buffer: BUFFER, ..Options::default() };
        let socket =
            Socket::bind(anywhere(0), &options).context("the proxy cannot open a socket")?;
        Ok(Self { socket, aliases, facing, dues: Vec::new() })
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

    /// Sends datagrams. Consecutive ones between the same addresses leave as a GSO run.
    pub fn send<'a>(&mut self, departures: impl Iterator<Item = Departure<'a>>, meter: &mut Meter) {
        let datagrams = departures.map(|Departure { due, alias, to, bytes }| {
            self.dues.push(due);
            (Some(self.aliases.address(alias).into()), to, bytes)
        });
        meter.stats.drops += self.socket.send_each_from(datagrams) as u64;
        meter.left(hawser_io::now(), self.dues.drain(..));
    }
}

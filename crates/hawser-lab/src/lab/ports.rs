//! The ports that the lab assigns, because a restarted process must get the same port again.
//!
//! No socket holds such a port until its process starts, or while that is dead. So all lie below the ephemeral
//! ports, of which the kernel may give any to any socket at any time.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

use anyhow::{Context, Result};

use super::sockets::anywhere;

/// Some hosts use all higher ports as ephemeral ports.
pub const PORTS_END: u16 = 16_384;
/// For sockets that listen on every address. All the labs of a machine share these.
const ON_EVERY_ADDRESS: Range<u16> = 1_024..2_000;
/// For those on a lab's own address. They are taken from the top, and a host's network ports upwards from its first.
const ON_OWN_ADDRESS: Range<u16> = ON_EVERY_ADDRESS.end..PORTS_END;

/// One lab's ports. Keep it for as long as they are in use.
#[derive(Debug)]
pub struct Ports {
    home: Ipv4Addr,
    on_own_address: Range<u16>,
    on_every_address: Range<u16>,
    /// An abstract Unix socket has the same scope as a port, and goes when its process does.
    locks: Vec<UnixDatagram>,
}

impl Ports {
    /// For a lab whose own address is `home`.
    pub fn new(home: Ipv4Addr) -> Self {
        let (on_own_address, on_every_address) = (ON_OWN_ADDRESS, ON_EVERY_ADDRESS);
        Self { home, on_own_address, on_every_address, locks: Vec::new() }
    }

    /// A free port on the lab's own address.
    pub fn on_own_address(&mut self) -> Result<SocketAddr> {
        let mut addresses = self.on_own_address.by_ref().rev().map(|it| (self.home, it).into());
        addresses.find(is_free).context("too few ports are free on loopback")
    }

    /// A port that is free on every address, and that no other lab will take.
    pub fn on_every_address(&mut self) -> Result<SocketAddr> {
        for port in self.on_every_address.by_ref() {
            let name = net::SocketAddr::from_abstract_name(format!("hawser-lab-port-{port}"))?;
            if let Some(lock) =
                UnixDatagram::bind_addr(&name).ok().filter(|_| is_free(&anywhere(port)))
            {
                self.locks.push(lock);
                return Ok(anywhere(port));
            }
        }
        anyhow::bail!("too few of the ports {ON_EVERY_ADDRESS:?} are free; use fewer relays")
    }
}

fn is_free(address: &SocketAddr) -> bool {
    UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_labs_never_get_the_same_port_although_no_socket_holds_it() {
        let mut labs = [(); 2].map(|()| Ports::new(Ipv4Addr::LOCALHOST));
        let [first, second] = labs.each_mut().map(|lab| lab.on_every_address().unwrap());
        assert_ne!(first, second);
    }
}

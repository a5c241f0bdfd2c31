//! The parts of `scripts/compare-transports` that are too fast for Python: the emulated hops, and
//! a transport of plain copies.

mod copies;
mod hops;

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, bail};
use hawser_sim::time::MILLI;

fn local(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let job = arguments.next().unwrap_or_default();
    let numbers: Vec<u16> = arguments.map(|number| number.parse()).collect::<Result<_, _>>()?;
    match (job.as_str(), &numbers[..]) {
        ("hops", []) => hops::serve(),
        ("split", [port, paths @ ..]) => copies::split(*port, paths),
        ("merge", &[port, exit, wait_ms]) => copies::merge(port, exit, u64::from(wait_ms) * MILLI),
        _ => bail!("usage: rig hops | split PORT PATH_PORT... | merge PORT EXIT_PORT WAIT_MS"),
    }
}

//! An Ethernet link whose hosts can all lose power, in a network namespace of its own.
//!
//! While the cranes live, their addresses are local ones. When that route is removed, datagrams for
//! them go to the link, where nothing answers ARP.

use std::env;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};

/// The address of the relay or the centre on the link.
pub const HOME: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 1);
const CRANES: &str = "local 10.9.128.0/17 dev lo src 10.9.0.1";

/// Moves the calling thread, and the processes that it then starts, to the new namespace.
pub fn enter() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET)
        .context("dead cranes need a network namespace; run as root, or under `unshare -r`")?;
    ip("link set lo up")?;
    ip("link add name quay type veth peer name cranes")?;
    ip(&format!("address add {HOME}/16 dev quay"))?;
    ip("link set quay up")?;
    ip("link set cranes up")?;
    ip(&format!("route add {CRANES}"))
}

/// The address of the crane with this stream.
pub fn crane(stream: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(10, 9, 128, 0).to_bits() + u32::from(stream))
}

/// Takes every crane off the link.
pub fn cut_power() -> Result<()> {
    ip(&format!("route delete {CRANES}"))
}

fn ip(arguments: &str) -> Result<()> {
    let path = env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let status = Command::new("ip").args(arguments.split(' ')).env("PATH", path).status();
    ensure!(status.context("cannot run `ip`, of iproute2")?.success(), "`ip {arguments}` failed");
    Ok(())
}

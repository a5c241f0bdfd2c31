//! Puts veth pairs between the transport and the proxies, so that the kernel cuts every GSO run in
//! software, as it must for a network card that cannot.
//!
//! On loopback a run crosses uncut, which flatters long runs. Here the lab moves into a network
//! namespace of its own, and each proxy gets another. The transport gets runs that are joined again (GRO)
//! only on a shared hop: a radio delivers its datagrams singly. The gateways stay on loopback.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::process::{self, Command};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

use super::proxy::Aliases;
use hawser_sim::scenario::{Hop, Scenario};

/// The address of the transport's processes.
pub const HOME: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// The queues of each device, so that busy threads do not share one.
const QUEUES: usize = 16;

/// The namespaces, which the kernel removes when nothing uses them any more.
#[derive(Debug)]
pub struct Namespaces {
    lab: File,
    /// By hop.
    proxies: [File; 2],
}

/// The aliases of a hop's proxy, in the same /8 as `home`.
pub fn aliases(home: Ipv4Addr, hop: Hop) -> Aliases {
    Aliases(Ipv4Addr::new(home.octets()[0], 64 * (1 + hop as u8), 0, 0))
}

impl Namespaces {
    /// Makes them, and moves this thread into the lab's, with all that it starts from now on.
    pub fn enter(scenario: &Scenario) -> Result<Self> {
        let namespaces = Self { proxies: [enter_new()?, enter_new()?], lab: enter_new()? };
        run(&format!("ip address add {HOME}/32 dev lo"))?;
        Hop::BOTH.into_iter().try_for_each(|hop| namespaces.connect(scenario, hop))?;
        Ok(namespaces)
    }

    /// Calls `start` in the namespace of a hop's proxy.
    pub fn inside<T>(&self, hop: Hop, start: impl FnOnce() -> Result<T>) -> Result<T> {
        setns(&self.proxies[hop as usize], CloneFlags::CLONE_NEWNET)?;
        let result = start();
        setns(&self.lab, CloneFlags::CLONE_NEWNET)?;
        result
    }

    /// The packets that the pairs have dropped, in both directions.
    pub fn drops(&self) -> u64 {
        let table = fs::read_to_string("/proc/thread-self/net/dev").unwrap_or_default();
        let devices = table.lines().filter_map(|line| line.split_once(':'));
        // Of each direction's eight columns, the fourth counts drops.
        let drops = devices.flat_map(|(_, counts)| counts.split_whitespace().skip(3).step_by(8));
        drops.filter_map(|count| count.parse::<u64>().ok()).sum()
    }

    fn connect(&self, scenario: &Scenario, hop: Hop) -> Result<()> {
        let mtu = scenario.paths.iter().map(|path| path.hop_mtu(hop)).fold(1500, u16::max);
        let keys = format!("mtu {mtu} numtxqueues {QUEUES} numrxqueues {QUEUES}");
        let other =
            format!("/proc/{}/fd/{}", process::id(), self.proxies[hop as usize].as_raw_fd());
        run(&format!("ip link add {hop} {keys} type veth peer name {hop} {keys} netns {other}"))?;

        let subnet = 1 + hop as u8;
        let configure = |own: u8, joins_runs: bool, beyond: &str| {
            let gro = if joins_runs { "on" } else { "off" };
            run(&format!("ethtool -K {hop} tso off tx-udp-segmentation off gro {gro}"))?;
            run(&format!("ip address add 10.0.{subnet}.{own}/24 dev {hop}"))?;
            run(&format!("ip link set {hop} up"))?;
            run(&format!("ip route add {beyond} via 10.0.{subnet}.{}", 3 - own))
        };
        let aliases = format!("{}/{}", aliases(HOME, hop).0, Aliases::PREFIX_LEN);
        configure(1, scenario.shares(hop), &aliases)?;
        self.inside(hop, || {
            configure(2, true, &HOME.to_string())?;
            run(&format!("ip route add local {aliases} dev lo"))
        })
    }
}

fn enter_new() -> Result<File> {
    unshare(CloneFlags::CLONE_NEWNET)
        .context("--veth cannot make a network namespace; run as root, or under `unshare -r`")?;
    run("ip link set lo up")?;
    Ok(File::open("/proc/thread-self/ns/net")?)
}

fn run(line: &str) -> Result<()> {
    let mut words = line.split(' ');
    let output = Command::new(words.next().unwrap_or_default()).args(words).output();
    let output = output
        .with_context(|| format!("--veth cannot run `{line}`; install iproute2 and ethtool"))?;
    ensure!(
        output.status.success(),
        "--veth needs a kernel with veth devices, and `{line}` failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

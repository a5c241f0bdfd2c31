//! Which streams and relays one host runs, and at which addresses. In a lab on one machine, one
//! host runs everything.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use super::plan::{Placement, Plan, Role};
use hawser_sim::scenario::{End, StreamRef};

/// The ports that the lab assigns, because a restarted process must get the same port again. Some
/// hosts use all higher ports as ephemeral ports. Loopback ports are taken from the top of the
/// range, and network ports upwards from the host's first port.
const PORTS: Range<u16> = 1_024..16_384;

/// One host's share of a plan.
#[derive(Debug)]
pub struct Layout {
    /// A random loopback address for this run, so that two labs never use the same address and
    /// port.
    pub home: Ipv4Addr,
    /// The main streams whose ends are here, by `End`. Each has a connection of its own.
    streams: [Range<usize>; 2],
    /// The streams that are sent from here, with the address where each takes its application's
    /// messages.
    pub sources: BTreeMap<StreamRef, SocketAddr>,
    /// The streams that are received here.
    pub sinks: Vec<StreamRef>,
    /// The relays that are here: path, place in the pool, and where to listen.
    pub relays: Vec<(usize, usize, SocketAddr)>,
    /// Where the proxies reach every relay, by path.
    pub pools: Vec<Vec<SocketAddr>>,
    /// The first of the proxy's ports, if they face a real network.
    pub proxy_port: Option<u16>,
}

impl Layout {
    /// The layout of the host at `placement`, or of the whole plan if that is `None`.
    pub fn new(plan: &Plan, placement: Option<&Placement>) -> Result<Self> {
        let home = Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..), fastrand::u8(1..255));
        let ports = PORTS.rev().map(|port| SocketAddr::from((home, port)));
        let mut free = ports.filter(|address| UdpSocket::bind(address).is_ok());
        let mut take = |count| {
            let taken: Vec<_> = free.by_ref().take(count).collect();
            (taken.len() == count).then_some(taken).context("too few ports are free on loopback")
        };

        let all_relays = plan.relays();
        let share = |role, everything| match placement {
            None => 0..everything,
            Some(placement) if placement.role == role => {
                placement.cluster.share(plan, role, placement.index)
            }
            Some(_) => 0..0,
        };
        let count = plan.scenario.stream_count();
        let streams = [Role::Centre, Role::Crane].map(|role| share(role, count));
        let addresses = match placement {
            Some(placement) => relay_addresses(plan, placement)?,
            None => take(all_relays.len())?,
        };
        let mut pools = vec![Vec::new(); plan.scenario.paths.len()];
        all_relays.iter().zip(&addresses).for_each(|(&(path, _), &at)| pools[path].push(at));
        let relays = share(Role::Relay, all_relays.len()).map(|position| {
            let ((path, relay), address) = (all_relays[position], addresses[position]);
            (path, relay, if placement.is_some() { anywhere(address.port()) } else { address })
        });

        let hops = (streams[0].len() + streams[1].len()) * pools.len();
        let proxy_port = placement.map(|placement| {
            port_after(placement.address(), hops).and_then(|_| port_after(placement.address(), 0))
        });
        let (mut sources, mut sinks) = (BTreeMap::new(), Vec::new());
        for end in [End::Sender, End::Receiver] {
            let mains = streams[end as usize].clone();
            for stream in mains.flat_map(|main| plan.scenario.streams_of(main)) {
                if plan.scenario.stream(stream).source() == end {
                    sources.insert(stream, take(1)?[0]);
                } else {
                    sinks.push(stream);
                }
            }
        }
        let (relays, proxy_port) = (relays.collect(), proxy_port.transpose()?);
        Ok(Self { home, streams, sources, sinks, relays, pools, proxy_port })
    }

    /// The main streams that have this end here.
    pub fn streams(&self, end: End) -> Range<usize> {
        self.streams[end as usize].clone()
    }
}

/// This port on every address of the host.
pub fn anywhere(port: u16) -> SocketAddr {
    (Ipv4Addr::UNSPECIFIED, port).into()
}

fn relay_addresses(plan: &Plan, placement: &Placement) -> Result<Vec<SocketAddr>> {
    let holders = placement.cluster.holders(plan, Role::Relay).into_iter();
    let addresses = holders.map(|(host, position)| {
        let host = placement.cluster.hosts(Role::Relay)[host];
        Ok(SocketAddr::new(host.ip(), port_after(host, position)?))
    });
    addresses.collect()
}

/// A host's first port is for probes, and its others follow.
fn port_after(host: SocketAddr, position: usize) -> Result<u16> {
    let port = usize::from(host.port()) + 1 + position;
    let limit = PORTS.end;
    ensure!(
        port < limit.into(),
        "the ports of {host} would pass {limit}; give it a lower first one"
    );
    Ok(port as u16)
}

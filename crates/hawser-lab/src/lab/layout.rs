//! Which streams and relays one host runs, and at which addresses. In a lab on one machine, one
//! host runs everything.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use super::Settings;
use super::cluster::placement::{Placement, Role};
use super::cluster::tunnel::Tunnels;
use super::inside::Folder;
use super::namespaces::{self, Namespaces};
use super::plan::Plan;
use super::sockets::anywhere;
use hawser_sim::scenario::{End, StreamRef};

/// The ports that the lab assigns, because a restarted process must get the same port again. Some
/// hosts use all higher ports as ephemeral ports. Loopback ports are taken from the top of the
/// range, and network ports upwards from the host's first port.
const PORTS: Range<u16> = 1_024..16_384;

/// One host's share of a plan.
#[derive(Debug)]
pub struct Layout {
    /// The address of the transport's processes. On loopback it is random, so that two labs never
    /// use the same address and port.
    pub home: Ipv4Addr,
    /// It tells this run from all others, and is the same on each of its hosts.
    pub run: u64,
    /// The proxies' namespaces, if they are not on loopback.
    pub namespaces: Option<Namespaces>,
    /// The processes' folder, if they play the links.
    pub inside: Option<Folder>,
    /// The main streams whose ends are here, by `End`. Each has a connection of its own.
    streams: [Vec<usize>; 2],
    /// The streams that are sent from here, with the address where each takes its application's
    /// messages.
    pub sources: BTreeMap<StreamRef, SocketAddr>,
    /// The same after the hand-over, for those that are handed over.
    pub successors: BTreeMap<StreamRef, SocketAddr>,
    /// The streams that are received here.
    pub sinks: Vec<StreamRef>,
    /// The relays that are here: path, place in the pool, and where to listen.
    pub relays: Vec<(usize, usize, SocketAddr)>,
    /// Where the hops reach every relay or its tunnel, by path.
    pub pools: Vec<Vec<SocketAddr>>,
    /// The tunnels of each role's proxy, if the lab spans machines.
    tunnels: Option<[Tunnels; 3]>,
}

impl Layout {
    /// The layout of the host at `placement`, or of the whole plan if that is `None`.
    pub fn new(plan: &Plan, placement: Option<&Placement>, settings: &Settings) -> Result<Self> {
        ensure!(!settings.veth || placement.is_none(), "--veth is for a lab on one machine");
        ensure!(
            !(plan.has_bare_trunks || settings.links_inside) || placement.is_none(),
            "only a lab on one machine can leave out proxies"
        );
        // A remote checker works out the sends from the scenario, which cannot say how they adapted.
        ensure!(
            !plan.scenario.adapts() || placement.is_none(),
            "`adapts` is for a lab on one machine"
        );
        let namespaces = settings.veth.then(|| Namespaces::enter(&plan.scenario)).transpose()?;
        let inside = settings.links_inside.then(|| Folder::new(plan)).transpose()?;
        let home = match namespaces {
            Some(_) => namespaces::HOME,
            None => Ipv4Addr::new(127, fastrand::u8(1..64), fastrand::u8(..), fastrand::u8(1..255)),
        };
        let ports = PORTS.rev().map(|port| SocketAddr::from((home, port)));
        let mut free = ports.filter(|address| UdpSocket::bind(address).is_ok());
        let mut take = || free.next().context("too few ports are free on loopback");

        let (all_relays, count) = (plan.relays(), plan.scenario.stream_count());
        let share = |role, everything| match placement {
            None => Vec::from_iter(0..everything),
            Some(placement) => placement.share(plan, role),
        };
        // With no proxy, each crane calls a relay at an address of its own, so that cranes share no trunk.
        let mut listen = || match inside {
            Some(_) => Ok(UdpSocket::bind(anywhere(0))?.local_addr()?),
            None => take(),
        };
        let relay = |index: usize| Ok((all_relays[index].0, all_relays[index].1, listen()?));
        let relays = share(Role::Relay, all_relays.len()).into_iter().map(relay);
        let relays: Vec<_> = relays.collect::<Result<_>>()?;
        let addresses = match placement {
            Some(placement) => relay_tunnels(plan, placement)?,
            None => relays.iter().map(|&(.., address)| address).collect(),
        };
        let mut pools = vec![Vec::new(); plan.scenario.paths.len()];
        all_relays.iter().zip(addresses).for_each(|(&(path, _), at)| pools[path].push(at));

        let streams = [Role::Centre, Role::Crane].map(|role| share(role, count));
        let (mut sources, mut successors, mut sinks) =
            <(BTreeMap<_, _>, BTreeMap<_, _>, Vec<_>)>::default();
        for end in End::BOTH {
            let mains = streams[end as usize].iter();
            for stream in mains.flat_map(|&main| plan.scenario.streams_of(main)) {
                if plan.scenario.stream(stream).source() != end {
                    sinks.push(stream);
                    continue;
                }
                sources.insert(stream, take()?);
                if plan.handed_over().contains(&stream.main) {
                    successors.insert(stream, take()?);
                }
            }
        }
        let near_threads = Settings::lab_threads(plan.work(&streams[0]), true);
        let far_threads = Settings::lab_threads(plan.work(&streams[1]), true);
        let counts = [near_threads, relays.len(), far_threads];
        let tunnels = placement.map(|it| own_tunnels(it, counts, settings)).transpose()?;
        let run = placement.map_or_else(|| fastrand::u64(..), |it| it.cluster.start);
        Ok(Self {
            home,
            run,
            namespaces,
            inside,
            streams,
            sources,
            successors,
            sinks,
            relays,
            pools,
            tunnels,
        })
    }

    /// The main streams that have this end here.
    pub fn streams(&self, end: End) -> &[usize] {
        &self.streams[end as usize]
    }

    /// How the hops beside this end reach the relays: through which tunnels, and at which addresses. If all
    /// the relays that they may use are here, they need no tunnel.
    pub fn way_to_relays(&self, plan: &Plan, end: End) -> (Option<Tunnels>, Vec<Vec<SocketAddr>>) {
        let mut pools = self.pools.clone();
        let is_here = |path, relay| self.relays.iter().any(|it| (it.0, it.1) == (path, relay));
        let has_all = |&main: &usize| {
            (0..pools.len()).all(|path| plan.pool(main, path).all(|relay| is_here(path, relay)))
        };
        if self.spans_machines() && !self.streams(end).iter().all(has_all) {
            return (self.tunnels(Role::of(end)), pools);
        }
        self.relays.iter().for_each(|&(path, relay, listen)| pools[path][relay] = listen);
        (None, pools)
    }

    /// Whether the lab has other hosts.
    pub fn spans_machines(&self) -> bool {
        self.tunnels.is_some()
    }

    /// The tunnels of the proxy that serves this role, if the lab spans machines.
    pub fn tunnels(&self, role: Role) -> Option<Tunnels> {
        self.tunnels.map(|tunnels| tunnels[role as usize])
    }
}

/// The address of the tunnel in front of each of [`Plan::relays`].
fn relay_tunnels(plan: &Plan, placement: &Placement) -> Result<Vec<SocketAddr>> {
    let hosts = &placement.cluster.hosts;
    let mut counts = vec![0; hosts.len()];
    let addresses = placement.cluster.holders(plan, Role::Relay).into_iter().map(|host| {
        let address = hosts[host].address;
        counts[host] += 1;
        Ok(SocketAddr::new(address.ip(), port_after(address, counts[host] - 1)?))
    });
    addresses.collect()
}

/// Gives ports to so many tunnels of each role. The relays' come first, because other hosts must
/// know those.
fn own_tunnels(
    placement: &Placement,
    [near, relays, far]: [usize; 3],
    settings: &Settings,
) -> Result<[Tunnels; 3]> {
    let first = placement.host().address;
    port_after(first, relays + near + far)?;
    let (run, host, bundle_bytes) =
        (placement.cluster.start, placement.host, settings.bundle_bytes);
    let ports = [relays, 0, relays + near].map(|position| first.port() + 1 + position as u16);
    Ok(ports.map(|first_port| Tunnels { run, host, first_port, bundle_bytes }))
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

//! Which streams and relays one host runs, and at which addresses. In a lab on one machine, one
//! host runs everything.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};

use super::Settings;
use super::cluster::placement::{Placement, Role};
use super::cluster::tunnel::Tunnels;
use super::inside::Folder;
use super::namespaces::{self, Namespaces};
use super::plan::Plan;
use super::ports::{PORTS_END, Ports};
use hawser_sim::scenario::{End, StreamRef};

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
    /// The main streams whose ends are here from the start, by `End`. Each has a connection of its own.
    first_ends: [Vec<usize>; 2],
    /// Those whose ends are here after a hand-over.
    successor_ends: [Vec<usize>; 2],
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
    _ports: Ports,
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
        let mut ports = Ports::new(home);

        let (all_relays, count) = (plan.relays(), plan.scenario.stream_count());
        let share = |role, everything| match placement {
            None => Vec::from_iter(0..everything),
            Some(placement) => placement.share(plan, role),
        };
        // With no proxy, each crane calls a relay at an address of its own, so that cranes share no trunk.
        let mut listen = || match inside {
            Some(_) => ports.on_every_address(),
            None => ports.on_own_address(),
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

        let first_ends = [Role::Centre, Role::Crane].map(|role| share(role, count));
        let successor_ends = End::BOTH.map(|end| {
            let is_here = |&main: &usize| match placement.and_then(|it| it.cluster.spare) {
                Some(spare) => placement.is_some_and(|it| it.host == spare),
                None => first_ends[end as usize].contains(&main),
            };
            Vec::from_iter(
                plan.handed_over().filter(|&it| plan.is_handed_over(it, end)).filter(is_here),
            )
        });
        let (mut sources, mut successors, mut sinks) =
            <(BTreeMap<_, _>, BTreeMap<_, _>, Vec<_>)>::default();
        for end in End::BOTH {
            let streams = |ends: &[Vec<usize>; 2]| {
                let all =
                    ends[end as usize].iter().flat_map(|&main| plan.scenario.streams_of(main));
                all.partition::<Vec<_>, _>(|&stream| plan.scenario.stream(stream).source() == end)
            };
            let (sent, received) = streams(&first_ends);
            sinks.extend(received);
            for (gateways, sent) in
                [(&mut sources, sent), (&mut successors, streams(&successor_ends).0)]
            {
                for stream in sent {
                    gateways.insert(stream, ports.on_own_address()?);
                }
            }
        }
        let [near_threads, far_threads] = [0, 1].map(|end| {
            Settings::lab_threads(plan.work(&union(&first_ends[end], &successor_ends[end])), true)
        });
        let counts = [near_threads, relays.len(), far_threads];
        let tunnels = placement.map(|it| own_tunnels(plan, it, counts, settings)).transpose()?;
        let run = placement.map_or_else(|| fastrand::u64(..), |it| it.cluster.run());
        Ok(Self {
            home,
            run,
            namespaces,
            inside,
            first_ends,
            successor_ends,
            sources,
            successors,
            sinks,
            relays,
            pools,
            tunnels,
            _ports: ports,
        })
    }

    /// The main streams that have this end here, at any time.
    pub fn streams(&self, end: End) -> Vec<usize> {
        union(self.first_ends(end), self.successor_ends(end))
    }

    /// Those that have it here from the start.
    pub fn first_ends(&self, end: End) -> &[usize] {
        &self.first_ends[end as usize]
    }

    /// Those that have it here after the hand-over.
    pub fn successor_ends(&self, end: End) -> &[usize] {
        &self.successor_ends[end as usize]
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

fn union(a: &[usize], b: &[usize]) -> Vec<usize> {
    BTreeSet::from_iter(a.iter().chain(b)).into_iter().copied().collect()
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
    plan: &Plan,
    placement: &Placement,
    [near, relays, far]: [usize; 3],
    settings: &Settings,
) -> Result<[Tunnels; 3]> {
    let first = placement.host().address;
    port_after(first, relays + near + far)?;
    let (run, host, bundle_bytes) =
        (placement.cluster.start, placement.host, settings.bundle_bytes);
    let ports = [relays, 0, relays + near].map(|position| first.port() + 1 + position as u16);
    Ok(ports.map(|first_port| Tunnels { run, host, first_port, bundle_bytes, stall: plan.stall() }))
}

/// A host's first port is for probes, and its others follow.
fn port_after(host: SocketAddr, position: usize) -> Result<u16> {
    let port = usize::from(host.port()) + 1 + position;
    ensure!(
        port < PORTS_END.into(),
        "the ports of {host} would pass {PORTS_END}; give it a lower first one"
    );
    Ok(port as u16)
}

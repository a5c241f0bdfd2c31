//! Which host plays which part. Every host works this out for itself, from the same command line,
//! and so they agree without talking.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::lab::plan::{Handover, Plan, block};
use hawser_sim::scenario::{End, Hop, StreamRef};
use hawser_sim::time::{self, Nanos, as_seconds};

/// A part that a host plays. One host may play any mix of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Consoles, their senders and the near hops.
    Centre,
    /// Relays.
    Relay,
    /// The far hops, receivers, and the checkers of their streams.
    Crane,
}

impl Role {
    /// All of them, in the order of `role as usize`.
    pub const ALL: [Self; 3] = [Self::Centre, Self::Relay, Self::Crane];

    /// The role of the hosts that hold this end of a connection.
    pub(crate) fn of(end: End) -> Self {
        match end {
            End::Sender => Self::Centre,
            End::Receiver => Self::Crane,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["centre", "relay", "crane"][*self as usize])
    }
}

/// One machine of a lab, or one range of ports on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// As the command line gave it.
    pub name: String,
    /// Its address and first port.
    pub address: SocketAddr,
}

/// The hosts of a lab that spans machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// When the traffic starts, in seconds since 1970.
    pub(crate) start: u64,
    /// Each host once. Its place here is its number.
    pub(crate) hosts: Vec<Host>,
    /// For each role, the host of each even block of its streams or relays.
    blocks: [Vec<usize>; 3],
    /// The hosts that somebody will destroy during the run, and about when.
    pub(crate) losses: BTreeMap<usize, Nanos>,
    /// The host that has the spares of a centre's host among those.
    pub(crate) spare: Option<usize>,
}

/// One host's place in a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The same for every host.
    pub(crate) cluster: Cluster,
    /// This one's number.
    pub(crate) host: usize,
}

impl Cluster {
    /// `lists` has the hosts of each role. A host may be in several lists, and several times in one.
    pub fn new(start: u64, lists: [Vec<Host>; 3]) -> Self {
        let mut hosts = Vec::<Host>::new();
        let mut number = |host: Host| {
            hosts.iter().position(|known| known.address == host.address).unwrap_or_else(|| {
                hosts.push(host);
                hosts.len() - 1
            })
        };
        let blocks = lists.map(|list| list.into_iter().map(&mut number).collect());
        Self { start, hosts, blocks, losses: BTreeMap::new(), spare: None }
    }

    /// Says that these hosts will be destroyed, each at about so many seconds. If one has a centre's ends, their
    /// spares are on the host `spare`.
    pub fn with_losses(mut self, losses: &[(Host, f64)], spare: Option<&Host>) -> Result<Self> {
        for (host, at_s) in losses {
            self.losses.insert(self.number(host)?, time::seconds(*at_s));
        }
        if let Some(spare) = spare {
            self.hosts.extend(self.number(spare).is_err().then(|| spare.clone()));
            self.spare = Some(self.number(spare)?);
        }
        Ok(self)
    }

    /// Tells this lab from all others, also from one that shares a machine with it and starts in the same second.
    pub(crate) fn run(&self) -> u64 {
        let names = Vec::from_iter(self.hosts.iter().map(|it| (&it.name, it.address.port())));
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.start, names))
    }

    /// The place of `host` in it.
    pub fn place(self, host: &Host) -> Result<Placement> {
        Ok(Placement { host: self.number(host)?, cluster: self })
    }

    fn number(&self, host: &Host) -> Result<usize> {
        let number = self.hosts.iter().position(|known| known.address == host.address);
        number.with_context(|| format!("{} is in no list of hosts", host.name))
    }

    /// The host that sends each stream at first, and that of its spare if it is another.
    pub(crate) fn senders<'a>(
        &self,
        plan: &'a Plan,
    ) -> impl Fn(StreamRef) -> (usize, Option<usize>) + use<'a> {
        let (holders, spare) = (End::BOTH.map(|end| self.holders(plan, Role::of(end))), self.spare);
        move |stream| {
            let source = plan.scenario.stream(stream).source();
            let spare = spare.filter(|_| plan.is_handed_over(stream.main, source));
            (holders[source as usize][stream.main], spare)
        }
    }

    /// Adds to `plan` the hand-over that the loss of a centre's host causes. A host that checks a stream may not be
    /// lost, since its findings would go with it.
    pub(crate) fn plan_losses(&self, mut plan: Plan) -> Result<Plan> {
        let (scenario, centres) = (&plan.scenario, self.holders(&plan, Role::Centre));
        let mut handover = None;
        for (&host, &at) in &self.losses {
            let name = &self.hosts[host].name;
            let mains = Vec::from_iter((0..centres.len()).filter(|&main| centres[main] == host));
            let mut streams = mains.iter().flat_map(|&main| scenario.streams_of(main));
            ensure!(at < scenario.traffic_end(), "lose {name} while the traffic runs");
            ensure!(
                !self.plays(host, Role::Crane)
                    && self.spare != Some(host)
                    && streams.all(|stream| scenario.stream(stream).source() == End::Sender),
                "{name} cannot be lost: it has spares, or receives a stream and so holds its checker"
            );
            if let Some(&last) = mains.last() {
                ensure!(
                    last + 1 == mains.len(),
                    "only the first of the centre hosts can be lost, and not {name}"
                );
                handover =
                    Some(Handover { cranes: mains.len(), at_s: as_seconds(at), to_spares: true });
            }
        }
        ensure!(
            handover.is_some() == self.spare.is_some(),
            "give --spare-host if a centre host is lost, and only then"
        );
        ensure!(
            handover.and(plan.handover).is_none(),
            "a run that loses a centre host has no other hand-over"
        );
        plan.handover = plan.handover.or(handover);
        ensure!(
            self.spare.is_none() || plan.centre_end() == End::Sender,
            "a centre host cannot be lost in a scenario whose cranes send"
        );
        Ok(plan)
    }

    /// Whether this host is listed for `role`.
    pub(crate) fn plays(&self, host: usize, role: Role) -> bool {
        self.blocks[role as usize].contains(&host)
    }

    /// The host of `role` that holds each stream, or each of [`Plan::relays`].
    pub(crate) fn holders(&self, plan: &Plan, role: Role) -> Vec<usize> {
        let total = match role {
            Role::Relay => plan.relays().len(),
            Role::Centre | Role::Crane => plan.scenario.stream_count(),
        };
        let hosts = &self.blocks[role as usize];
        let share = |(index, &host)| block(total, hosts.len(), index).map(move |_| host);
        hosts.iter().enumerate().flat_map(share).collect()
    }

    /// The host of each relay, by its path and its place in the pool.
    pub(crate) fn relay_hosts(&self, plan: &Plan) -> BTreeMap<(usize, usize), usize> {
        plan.relays().into_iter().zip(self.holders(plan, Role::Relay)).collect()
    }

    /// Checks that the hosts can share `plan` out.
    pub(crate) fn check(&self, plan: &Plan) -> Result<()> {
        for role in Role::ALL {
            ensure!(!self.blocks[role as usize].is_empty(), "name at least one {role} host");
        }
        ensure!(self.hosts.iter().all(|host| host.address.is_ipv4()), "hosts must be IPv4");
        // One proxy must hold all the streams of a bottleneck.
        for path in &plan.scenario.paths {
            let Some(radio) = &path.radio else { continue };
            let role = if radio.hop == Hop::Near { Role::Centre } else { Role::Crane };
            let holders = self.holders(plan, role);
            ensure!(
                holders.chunks(radio.sharers()).all(|hosts| hosts.iter().all(|h| *h == hosts[0])),
                "the streams that share {}'s radio must be on one {role} host; give each host a \
                 multiple of {} streams",
                path.name,
                radio.sharers()
            );
        }
        Ok(())
    }
}

impl Placement {
    /// This host.
    pub(crate) fn host(&self) -> &Host {
        &self.cluster.hosts[self.host]
    }

    /// The streams, or the indices into [`Plan::relays`], that this host runs.
    pub(crate) fn share(&self, plan: &Plan, role: Role) -> Vec<usize> {
        let holders = self.cluster.holders(plan, role).into_iter().enumerate();
        holders.filter_map(|(index, host)| (host == self.host).then_some(index)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The run goes into the keys, and a crane obeys what another with its key has left on the machine.
    #[test]
    fn two_labs_that_start_in_the_same_second_are_different_runs() {
        let run = |name: &str| {
            let host = Host { name: name.into(), address: name.parse().unwrap() };
            Cluster::new(1_000, [(); 3].map(|()| vec![host.clone()])).run()
        };
        assert_eq!(run("127.0.0.1:9010"), run("127.0.0.1:9010"));
        assert_ne!(run("127.0.0.1:9010"), run("127.0.0.1:9110"));
    }
}

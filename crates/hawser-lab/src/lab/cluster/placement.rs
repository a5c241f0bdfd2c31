//! Which host plays which part. Every host works this out for itself, from the same command line,
//! and so they agree without talking.

use std::fmt;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::lab::plan::{Plan, block};
use hawser_sim::scenario::{End, Hop};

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
        Self { start, hosts, blocks }
    }

    /// The place of `host` in it.
    pub fn place(self, host: &Host) -> Result<Placement> {
        let number = self.hosts.iter().position(|known| known.address == host.address);
        let host = number.with_context(|| format!("{} is in no list of hosts", host.name))?;
        Ok(Placement { cluster: self, host })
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

//! What the proxies carried, and how accurately.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_io::Inbox;
use serde::{Deserialize, Serialize};

use crate::lab::cluster::tunnel::TunnelStats;
use crate::lab::usage::Job;
use hawser_sim::histogram::{Histogram, slot};
use hawser_sim::link::Wire;
use hawser_sim::time::Nanos;

/// The totals of any number of proxy threads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProxyStats {
    /// What the hops were offered.
    pub wire: Wire,
    /// How long after their time datagrams left.
    pub lateness: Histogram<4>,
    /// Datagrams that the kernel dropped, at a full socket or on their way out.
    pub drops: u64,
    /// What the processes of each job sent to the hops.
    pub sent: BTreeMap<Job, Sent>,
    /// The datagrams that the near hops took to each relay, by path.
    pub relayed: Vec<Vec<u64>>,
    /// For each main stream, the path and place in the pool of the relays that carried it.
    pub relays_used: BTreeMap<usize, BTreeSet<(usize, usize)>>,
    /// The bundles that came from other hosts.
    pub tunnels: TunnelStats,
}

/// What some processes sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sent {
    /// Runs of datagrams. On loopback each arrives as it was sent, so this counts the sends.
    pub runs: u64,
    /// The datagrams in them.
    pub datagrams: u64,
}

impl ProxyStats {
    /// Adds another thread's or another proxy's.
    pub fn merge(&mut self, other: &Self) {
        self.wire.merge(&other.wire);
        self.lateness.merge(&other.lateness);
        self.drops += other.drops;
        other.sent.iter().for_each(|(&job, &sent)| self.add_sent(job, sent));
        for (path, pool) in other.relayed.iter().enumerate() {
            for (relay, count) in pool.iter().enumerate() {
                *slot(slot(&mut self.relayed, path), relay) += count;
            }
        }
        for (&stream, relays) in &other.relays_used {
            self.relays_used.entry(stream).or_default().extend(relays);
        }
        self.tunnels.merge(&other.tunnels);
    }

    fn add_sent(&mut self, job: Job, Sent { runs, datagrams }: Sent) {
        let total = self.sent.entry(job).or_default();
        total.runs += runs;
        total.datagrams += datagrams;
    }
}

/// One thread's statistics, and the period that they cover.
#[derive(Debug, Default)]
pub struct Meter {
    /// The scenario's start and end, on the host's clock. It is empty until they are known.
    pub period: Range<Nanos>,
    /// The totals so far.
    pub stats: ProxyStats,
}

impl Meter {
    /// Counts a batch that came from the processes of `job`.
    pub fn received(&mut self, job: Job, inbox: &Inbox) {
        self.stats.drops += inbox.dropped();
        if self.period.contains(&inbox.read_at()) {
            let mut sent = Sent::default();
            for datagram in inbox.iter() {
                sent.runs += u64::from(datagram.starts_run);
                sent.datagrams += 1;
            }
            self.stats.add_sent(job, sent);
        }
    }

    /// Counts datagrams that have left at `now`, and were due at these times.
    pub fn left(&mut self, now: Nanos, dues: impl Iterator<Item = Nanos>) {
        if self.period.contains(&now) {
            dues.for_each(|due| self.stats.lateness.record(now.saturating_sub(due)));
        }
    }
}

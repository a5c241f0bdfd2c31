//! The machines and links that a stream needed, and which of its messages their stalls strike.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::lab::cluster::placement::Role;
use crate::lab::record::Record;
use crate::lab::stalls::{Stall, Stalls};
use hawser_sim::scenario::StreamRef;
use hawser_sim::time::Nanos;

/// Something that can stall. Hosts go by their numbers, and a lab on one machine has only number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Host(usize),
    Link { from: usize, to: usize },
}

/// One stall, as it bears on one stream.
#[derive(Clone, Debug)]
pub struct Strike {
    /// The send times of the messages that it strikes, on the clock of the host that sends them.
    pub times: Range<Nanos>,
    pub place: Place,
    pub stall: Stall,
}

/// Where everything ran, and what stalled there.
pub struct Places<'a> {
    first: &'a Record,
    records: BTreeMap<usize, &'a Record>,
    /// The host of each main stream's two ends.
    ends: [Vec<usize>; 2],
    /// The hosts of the relays that carried each main stream.
    relays: BTreeMap<usize, BTreeSet<usize>>,
}

impl Place {
    /// The host that has recorded its stalls.
    fn witness(self) -> usize {
        match self {
            Self::Host(host) | Self::Link { to: host, .. } => host,
        }
    }
}

impl<'a> Places<'a> {
    /// There is at least one record.
    pub fn new(records: &'a [Record]) -> Self {
        let (first, plan) = (&records[0], &records[0].plan);
        let on_one_machine = || vec![0; plan.scenario.stream_count()];
        let holders =
            |role| first.cluster().map_or_else(on_one_machine, |it| it.holders(plan, role));
        let relay_hosts = first.cluster().map(|it| it.relay_hosts(plan)).unwrap_or_default();
        let mut relays = BTreeMap::<_, BTreeSet<_>>::new();
        for (&main, used) in records.iter().flat_map(|it| &it.proxy_stats.relays_used) {
            relays
                .entry(main)
                .or_default()
                .extend(used.iter().filter_map(|it| relay_hosts.get(it)));
        }
        Self {
            first,
            records: records.iter().map(|record| (record.host(), record)).collect(),
            ends: [Role::Centre, Role::Crane].map(holders),
            relays,
        }
    }

    /// The stalls of all that `stream` needed, in the order of their first strikes. A host that has left no
    /// record has none.
    pub fn strikes(&self, stream: StreamRef) -> Vec<Strike> {
        let spec = self.first.scenario().stream(stream);
        let [source, sink] =
            [spec.source(), spec.sink()].map(|it| self.ends[it as usize][stream.main]);
        let plan = &self.first.plan;
        let spare = self.first.cluster().and_then(|it| it.spare);
        let spare = spare.filter(|_| plan.is_handed_over(stream.main, spec.source()));
        let moves_at = spare.map_or(Nanos::MAX, |_| plan.handover_time());
        let sources = [(Some(source), 0..moves_at), (spare, moves_at..Nanos::MAX)];
        let sources = sources.into_iter().filter_map(|(source, during)| Some((source?, during)));
        let mut strikes = Vec::from_iter(sources.flat_map(|(source, during)| {
            self.strikes_between(source, sink, stream).filter_map(move |strike| {
                let times = strike.times.start.max(during.start)..strike.times.end.min(during.end);
                (!times.is_empty()).then_some(Strike { times, ..strike })
            })
        }));
        strikes.sort_by_key(|strike| strike.times.start);
        strikes
    }

    fn strikes_between(
        &self,
        source: usize,
        sink: usize,
        stream: StreamRef,
    ) -> impl Iterator<Item = Strike> {
        let deadline = self.first.scenario().stream(stream).deadline();
        let places = self.between(source, sink, stream.main).into_iter();
        let known =
            places.filter_map(move |it| Some((it, self.stalls(it)?, self.ahead(source, it)?)));
        known.flat_map(move |(place, stalls, ahead)| {
            stalls.iter().map(move |stall| {
                let Range { start, end } = stall.strikes(deadline);
                let times = start.saturating_add_signed(ahead)..end.saturating_add_signed(ahead);
                Strike { times, place, stall }
            })
        })
    }

    /// Every place that has a record of its stalls.
    pub fn all(&self) -> impl Iterator<Item = (Place, &'a Stalls)> {
        self.records.iter().flat_map(|(&to, record)| {
            let links = record.proxy_stats.tunnels.from.iter();
            let links = links.map(move |(&from, stalls)| (Place::Link { from, to }, stalls));
            links.chain([(Place::Host(to), &record.stalls)])
        })
    }

    pub fn name(&self, place: Place) -> String {
        let name = |host: usize| self.first.cluster().map_or("lab", |it| &it.hosts[host].name);
        match place {
            Place::Host(host) => name(host).into(),
            Place::Link { from, to } => format!("{} to {}", name(from), name(to)),
        }
    }

    /// The two ends, the relays, and the links that lead from the one through those to the other. The reports'
    /// way back is not among them, since the promises hold without reports.
    fn between(&self, source: usize, sink: usize, main: usize) -> BTreeSet<Place> {
        let through = self.relays.get(&main).into_iter().flatten().flat_map(|&relay| {
            let [there, on] =
                [(source, relay), (relay, sink)].map(|(from, to)| Place::Link { from, to });
            [there, Place::Host(relay), on]
        });
        through.chain([source, sink].map(Place::Host)).collect()
    }

    fn stalls(&self, place: Place) -> Option<&'a Stalls> {
        let record = self.records.get(&place.witness())?;
        match place {
            Place::Host(_) => Some(&record.stalls),
            Place::Link { from, .. } => record.proxy_stats.tunnels.from.get(&from),
        }
    }

    /// How far the clock of `source` is ahead of the one by which the stalls of `place` are dated.
    fn ahead(&self, source: usize, place: Place) -> Option<i64> {
        if place.witness() == source {
            return Some(0);
        }
        let probes = self.records.get(&place.witness())?.probes.get(&source)?;
        (probes.answered > 0).then_some(probes.ahead)
    }
}

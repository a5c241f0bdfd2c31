//! What a scenario says about one link at each time.

use std::ops::Range;

use super::LinkId;
use super::loss::{Loss, LossModel};
use crate::scenario::{
    Action, ActiveTimes, BYTES_PER_MBIT_MS, DRIVER_TIMEOUT, Direction, Hop, HopKeys, Playback,
    Reseed, Scenario,
};
use crate::seed::Seed;
use crate::time::{self, MILLI, Nanos};

/// The longest mean of the fades that the port's radios have.
const SHORT_FADE_MS: f64 = 20.0;

/// A link's parameters at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Conditions {
    pub(super) cut: bool,
    /// Longer datagrams are dropped silently.
    pub(super) real_mtu: usize,
    pub(super) nanos_per_byte: f64,
    /// The size of a policer's token bucket.
    pub(super) bucket_bytes: Option<u32>,
    pub(super) delay: Nanos,
    pub(super) jitter: Nanos,
    pub(super) reorder: bool,
    pub(super) loss: LossModel,
    pub(super) duplicate: f64,
    pub(super) corrupt: f64,
}

impl Conditions {
    /// How long the bytes take to send that took `time` at the rate of `before`.
    pub(super) fn time_for_backlog(&self, time: Nanos, before: &Self) -> Nanos {
        (time as f64 * (self.nanos_per_byte / before.nanos_per_byte)) as Nanos
    }
}

/// A link's parameters, and the faults that change them.
#[derive(Debug)]
pub(super) struct Plan {
    usual: HopKeys,
    pub(super) radio: Option<Playback>,
    cuts: Vec<ActiveTimes>,
    degrades: Vec<(ActiveTimes, HopKeys)>,
    path_rate_mbit: f64,
    rate_times: f64,
    pub(super) queue: Nanos,
    pub(super) marks_above: Option<Nanos>,
    pub(super) mtu: usize,
    pub(super) header_bytes: usize,
    pub(super) end: Nanos,
    pub(super) slot: Nanos,
    pub(super) seed: Seed,
    /// Shared by all the stream's links in this direction.
    fade_seed: Seed,
    reseed: Option<Reseed>,
}

impl Plan {
    pub(super) fn new(scenario: &Scenario, id: LinkId) -> Self {
        let (mut cuts, mut degrades) = (Vec::new(), Vec::new());
        for fault in scenario.hop_faults(id.path, id.hop) {
            match fault.action {
                Action::Cut { direction, .. } if direction.stops(id.direction) => {
                    cuts.push(scenario.active_times(fault));
                }
                Action::Degrade { set, .. } => degrades.push((scenario.active_times(fault), set)),
                _ => {}
            }
        }
        let path = &scenario.paths[id.path];
        let seed = scenario.seed_for("link", id.stream).child(id.direction as u64);
        Self {
            usual: *path.hop(id.hop),
            radio: path
                .radio_on(id.hop, id.direction)
                .and_then(|_| Playback::new(scenario, id.stream, id.path)),
            cuts,
            degrades,
            path_rate_mbit: path.rate_mbit,
            rate_times: scenario.group(id.stream).rate_times.unwrap_or(1.0),
            queue: time::millis(path.queue_ms),
            marks_above: path.mark_ms.map(time::millis),
            mtu: path.hop_mtu(id.hop).into(),
            header_bytes: path.header_bytes(),
            end: scenario.end(),
            slot: scenario.slot(),
            seed: seed.child(id.path as u64).child(id.hop as u64),
            fade_seed: seed.named("fade"),
            reseed: scenario.reseed,
        }
    }

    /// The conditions at `elapsed`, or before the start. Later degrades in the file prevail.
    pub(super) fn conditions(&self, direction: Direction, elapsed: Option<Nanos>) -> Conditions {
        let in_force = |active_times: &ActiveTimes| {
            elapsed.is_some_and(|elapsed| active_times.contains(elapsed))
        };
        let degrades = self.degrades.iter().filter(|(active_times, _)| in_force(active_times));
        let keys = degrades.fold(self.usual, |keys, (_, set)| keys.degraded(set));
        Conditions {
            cut: self.cuts.iter().any(in_force),
            real_mtu: keys.real_mtu.map_or(usize::MAX, usize::from),
            nanos_per_byte: 8e3 / (keys.rate_mbit.unwrap_or(self.path_rate_mbit) * self.rate_times),
            bucket_bytes: keys.bucket_bytes,
            delay: keys.delay(direction),
            jitter: time::millis(keys.jitter_ms.unwrap_or(0.0)),
            reorder: keys.reorder.unwrap_or(false),
            loss: LossModel::new(&keys),
            duplicate: keys.duplicate.unwrap_or(0.0),
            corrupt: keys.corrupt.unwrap_or(0.0),
        }
    }

    pub(super) fn next_change(&self, elapsed: Nanos) -> Option<Nanos> {
        let faults =
            self.cuts.iter().chain(self.degrades.iter().map(|(active_times, _)| active_times));
        let active_times = faults.filter_map(|active_times| active_times.current_or_next(elapsed));
        let edges = active_times
            .map(|active| if active.start > elapsed { active.start } else { active.end });
        edges.chain(self.reseed.map(|reseed| reseed.at).filter(|&at| at > elapsed)).min()
    }

    /// Takes new seeds if a rerun asks for them at `elapsed`. Returns whether it did.
    pub(super) fn reseed_at(&mut self, elapsed: Nanos) -> bool {
        let Some(reseed) = self.reseed.take_if(|reseed| reseed.at == elapsed) else { return false };
        self.seed = self.seed.named("reseed").child(reseed.number);
        self.fade_seed = self.fade_seed.named("reseed").child(reseed.number);
        true
    }

    /// The loss process that begins at `now`, which is `elapsed` into the scenario.
    pub(super) fn loss(&self, conditions: &Conditions, now: Nanos, elapsed: Nanos) -> Loss {
        let shared = conditions.loss.fade_group.map(|group| self.fade_seed.child(group.into()));
        Loss::new(conditions.loss, now, shared.unwrap_or(self.seed).child(elapsed).rng())
    }

    /// The bytes that a forward link can carry within `times`, if `flows` share its bottleneck.
    fn capacity_bytes(&self, times: Range<Nanos>, flows: usize) -> f64 {
        let (mut bytes, mut from) = (0.0, times.start);
        while from < times.end {
            let until = self.next_change(from).map_or(times.end, |change| change.min(times.end));
            let conditions = self.conditions(Direction::Forward, Some(from));
            let bottleneck = self.radio.as_ref().and_then(|radio| {
                (from / MILLI..until / MILLI).map(|ms| radio.bytes(ms)).sum::<Option<f64>>()
            });
            bytes += match bottleneck {
                _ if conditions.cut => 0.0,
                Some(shared) => shared / flows as f64,
                None => (until - from) as f64 / conditions.nanos_per_byte,
            };
            from = until;
        }
        bytes
    }
}

/// The forward capacity of one stream's path in Mbit/s, for slot after slot of the timeline. It is that of
/// the slower hop, and zero during a cut. A shared bottleneck counts with one flow's equal share.
pub fn capacity_mbit(scenario: &Scenario, stream: usize, path: usize) -> impl Iterator<Item = f64> {
    let direction = Direction::Forward;
    let plans = Hop::BOTH.map(|hop| Plan::new(scenario, LinkId { stream, path, hop, direction }));
    let tcp = scenario.paths[path].radio.as_ref().map_or(0, |radio| radio.tcp);
    let (flows, slot) = (scenario.sharers(stream, path).len() + tcp, scenario.slot());
    (0..).step_by(slot as usize).map(move |start| {
        let [near, far] =
            plans.each_ref().map(|plan| plan.capacity_bytes(start..start + slot, flows));
        near.min(far) / BYTES_PER_MBIT_MS / time::as_millis(slot)
    })
}

/// When a link fades, if its fades are as short as the port's and nothing changes them during the run.
pub(crate) fn short_fades(scenario: &Scenario, id: LinkId) -> Option<Vec<Range<Nanos>>> {
    let keys = scenario.paths[id.path].hop(id.hop);
    keys.burst_ms
        .filter(|&ms| ms <= SHORT_FADE_MS && keys.loss.is_some_and(|share| share < 1.0))?;
    let plan = Plan::new(scenario, id);
    let conditions = plan.conditions(id.direction, None);
    let changes = |(_, set): &(_, HopKeys)| LossModel::new(&keys.degraded(set)) != conditions.loss;
    let is_fixed =
        keys.shared != Some(true) && plan.reseed.is_none() && !plan.degrades.iter().any(changes);
    is_fixed.then(|| plan.loss(&conditions, 0, 0).outages(plan.end + DRIVER_TIMEOUT))
}
